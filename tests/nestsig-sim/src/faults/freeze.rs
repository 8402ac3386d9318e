//! An owner's `freeze` and `unfreeze`, which the signer's witnesses record.

use rand::RngExt;

use super::Fault;
use crate::Simulation;
use crate::cluster::format_address;
use crate::driver::Input;

impl Simulation {
    /// Sends the owner's request to each process of one replica of the signer `name`.
    pub fn set_signer_frozen(&mut self, name: &str, replica: usize, is_frozen: bool) {
        if is_frozen {
            self.checkers.faults.record_start(self.now, name, replica, Fault::Freeze);
        }
        let freeze_id = is_frozen.then(|| self.rng.random());
        for id in self.find_processes(&format_address(name, replica)) {
            self.deliver_input(id, Input::SetFreeze(freeze_id));
        }
    }
}
