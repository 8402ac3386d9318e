//! Sans-IO state machines of the signer, witness, group and coordinator.
