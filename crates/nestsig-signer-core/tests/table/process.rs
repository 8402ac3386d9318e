//! One process of a replica. It records its inputs, so that a replay of them clones its memory.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;

use nestsig_musig::{
    Contribution, GroupKey, KeyPath, KeySelector, SecretKey, SessionInput, SessionKey,
    SigningInput, TopInput, begin_top_sessions, derive_keys,
};
use nestsig_signer_core::table::{BindingFailure, BindingTable, EndCause, EntryId, TableOutput};
use nestsig_signer_core::{
    Chain, Head, Incarnation, Nonce, NonceSource, SigningKey, SigningRequest, Token,
    UnboundSignature, compute_initial_head,
};

pub(crate) const SECRET_KEY: [u8; 32] = [1; 32];
const SELECTOR: KeySelector = KeySelector { channel: None, taproot: None, counterparty: None };

pub(crate) fn create_key(secret_key: &[u8; 32]) -> SigningKey {
    SigningKey::new(SecretKey::from_bytes(secret_key).unwrap()).unwrap()
}

pub(crate) static KEY: LazyLock<SigningKey> = LazyLock::new(|| create_key(&SECRET_KEY));
/// A tree of two signers.
static TREE: LazyLock<(GroupKey, SessionKey, KeyPath)> = LazyLock::new(|| {
    let top = GroupKey::new([KEY.public_key(), create_key(&[4; 32]).public_key()]).unwrap();
    let key = derive_keys(&[(&top, &SELECTOR)]).remove(0).unwrap();
    let key_path = KeyPath::from_groups(&[&top], KEY.public_key()).unwrap();
    (top, key, key_path)
});

pub(crate) type PublicNonce = [u8; 66];

/// A valid request to [`KEY`].
pub(crate) struct Request {
    pub public_nonce: PublicNonce,
    pub message: [u8; 1],
    nonce_path: Vec<u8>,
}

impl Request {
    pub(crate) fn new(nonce: &Nonce, message: u8) -> Self {
        let ((group_key, key, _), message) = (&*TREE, [message]);
        let contributions = &[*nonce.contribution(); 2];
        let input =
            TopInput { group_key, key, selector: &SELECTOR, message: &message, contributions };
        let nonce_path = begin_top_sessions(&[input]).remove(0).unwrap().nonce_path().to_vec();
        Self { public_nonce: nonce.contribution().nonce.to_bytes(), message, nonce_path }
    }
}

impl SigningRequest for Request {
    fn create_input<'a>(&'a self, contribution: &'a Contribution) -> SigningInput<'a> {
        let session = SessionInput {
            key_path: &TREE.2,
            selector: &SELECTOR,
            message: &self.message,
            nonce_path: &self.nonce_path,
            digest: &contribution.digest,
        };
        let public_nonce = &contribution.nonce;
        SigningInput { session, public_nonce, final_nonce_hint: None, root_point: None }
    }
}

pub(crate) fn derive_nonce(entry_id: EntryId) -> Nonce {
    KEY.derive_nonces(&[entry_id]).remove(0).unwrap()
}

/// One call of the core.
#[derive(Clone)]
pub(crate) enum Input {
    /// Ends the incarnation, and starts one with this token.
    Register(Token),
    /// Starts an incarnation at another witness, and passes its chain to the table from now on.
    FailOver(Token),
    StartMember,
    Frame(Rc<[u8]>),
    Open(Rc<[u8]>),
    /// Caches the ID of the slot's entry, for `Close` and `Compute`.
    Fetch(u32),
    Close(u32),
    Compute {
        slot: u32,
        message: u8,
    },
    /// Binds the results of `Compute`.
    Bind,
    RestartTransfer(u8),
    Checkpoint,
    Acknowledge(Head),
}

pub(crate) struct Release {
    pub public_nonce: PublicNonce,
    pub message: u8,
    pub scalar: [u8; 32],
}

pub(crate) struct Process {
    pub index: u8,
    seed: [u8; 32],
    start_time: u64,
    inputs: Vec<Input>,
    source: NonceSource,
    pub chain: Chain<Request>,
    /// The latest acknowledged head of `chain`.
    pub head: Head,
    pub table: BindingTable<Request>,
    incarnations: Vec<Incarnation>,
    cached_ids: BTreeMap<u32, EntryId>,
    unbound_signatures: Vec<UnboundSignature<Request>>,
    pub opened_slot: Option<u32>,
    /// Every frame that it has sent, and the index of its receiver unless it is for both peers.
    pub frames: Vec<(Option<u8>, Rc<[u8]>)>,
    pub releases: Vec<Release>,
    pub failures: Vec<BindingFailure>,
    pub end_causes: Vec<EndCause>,
}

impl Process {
    /// Returns a process that has registered with `token`, and has no member. Its table has `table_key`.
    pub(crate) fn new(table_key: &SigningKey, index: u8, seed: [u8; 32], token: Token) -> Self {
        Self::start_at(table_key, index, seed, token, 0)
    }

    pub(crate) fn start_at(
        table_key: &SigningKey,
        index: u8,
        seed: [u8; 32],
        token: Token,
        start_time: u64,
    ) -> Self {
        let mut source = NonceSource::new(1, &seed).unwrap();
        let chain = source.start_incarnation(token);
        Self {
            index,
            seed,
            inputs: Vec::new(),
            source,
            incarnations: vec![chain.incarnation()],
            chain,
            head: compute_initial_head(&token),
            table: BindingTable::new(table_key.clone(), index, start_time).unwrap(),
            start_time,
            cached_ids: BTreeMap::new(),
            unbound_signatures: Vec::new(),
            opened_slot: None,
            frames: Vec::new(),
            releases: Vec::new(),
            failures: Vec::new(),
            end_causes: Vec::new(),
        }
    }

    pub(crate) fn count_inputs(&self) -> usize {
        self.inputs.len()
    }

    /// Returns a copy of this process as it was after its first `input_count` inputs.
    pub(crate) fn clone_at(&self, input_count: usize) -> Self {
        let mut clone = Self::start_at(
            &KEY,
            self.index,
            self.seed,
            self.incarnations[0].token(),
            self.start_time,
        );
        self.inputs[..input_count].iter().for_each(|input| clone.apply_input(input.clone()));
        assert!(self.frames.starts_with(&clone.frames), "a replay has sent other frames");
        clone
    }

    pub(crate) fn apply_input(&mut self, input: Input) {
        match &input {
            Input::Register(token) => {
                self.incarnations.iter().for_each(|ended| self.table.end_incarnation(ended.id()));
                self.start_incarnation(*token);
            }
            Input::FailOver(token) => self.start_incarnation(*token),
            Input::StartMember => self.table.start_member(&self.chain, &mut self.source),
            Input::Frame(bytes) => drop(self.table.handle_frame(bytes)),
            Input::Open(description) => {
                self.opened_slot = self.table.open_entry(description).map(|id| id.slot())
            }
            Input::Fetch(slot) => self
                .cached_ids
                .extend(self.table.get_live_entry(*slot).map(|live| (*slot, live.id))),
            Input::Close(slot) => {
                self.cached_ids.get(slot).into_iter().for_each(|id| self.table.close_entry(id))
            }
            Input::Compute { slot, message } => self.compute_signature(*slot, *message),
            Input::Bind => {
                for signature in self.unbound_signatures.drain(..) {
                    self.table.bind_signature(signature);
                }
            }
            Input::RestartTransfer(peer) => self.table.restart_transfer(*peer),
            Input::Checkpoint => drop(self.table.create_checkpoint(&mut self.chain, &[0, 1, 2])),
            Input::Acknowledge(head) => {
                self.chain.acknowledge_head(head, |_, _| panic!("a checkpoint has no signature"));
                self.table.release_checkpoints(&self.chain);
                self.head = *head;
            }
        }
        self.inputs.push(input);
        self.take_outputs();
    }

    fn start_incarnation(&mut self, token: Token) {
        self.chain = self.source.start_incarnation(token);
        self.head = compute_initial_head(&token);
        self.incarnations.push(self.chain.incarnation());
    }

    fn compute_signature(&mut self, slot: u32, message: u8) {
        let Some(&id) = self.cached_ids.get(&slot) else { return };
        let incarnation = self.incarnations.iter().find(|held| held.id() == id.incarnation_id());
        let nonce = derive_nonce(id);
        let tasks = vec![(Request::new(&nonce, message), nonce)];
        let output = KEY.sign_batch(*incarnation.unwrap(), tasks);
        assert!(output.batch.is_none() && output.failures.is_empty());
        self.unbound_signatures.extend(output.unbound_signatures);
    }

    pub(crate) fn take_outputs(&mut self) {
        while let Some(output) = self.table.pop_output() {
            match output {
                TableOutput::Frame { peer, bytes } => self.frames.push((peer, bytes.into())),
                TableOutput::Signed(
                    Request { public_nonce, message: [message], .. },
                    signature,
                ) => self.releases.push(Release {
                    public_nonce,
                    message,
                    scalar: signature.to_bytes(),
                }),
                TableOutput::Failed(_, failure) => self.failures.push(failure),
                TableOutput::Joined => {}
                TableOutput::Ended(cause) => self.end_causes.push(cause),
            }
        }
    }
}
