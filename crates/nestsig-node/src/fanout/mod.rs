//! The child-facing side of a node, shared by the group and the coordinator: links to replicas,
//! nonce pools, and rounds of requests with their deadlines and blame.

mod health;
mod links;
mod margins;
mod overtaking;
mod pools;
mod replica;
mod reserved;
mod rounds;

use std::borrow::Borrow;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use nestsig_musig::{Contribution, GroupKey, PublicKey};
use rustc_hash::FxHashMap;

pub(crate) use self::margins::{MIN_BLAME_TIMEOUT, RECORDING_MARGIN, scale_margin, was_stalled};
pub(crate) use self::pools::MIN_POOL_SIZE;
use self::replica::Replica;
pub(crate) use self::rounds::{Fault, Outcome, RoundHeader, Signed};
use crate::ConfigError;
use crate::estimators::RateEstimate;
use crate::machine::{Action, PeerId, StateMachine};
use crate::timers::Timers;
use crate::wire::{KeyBytes, NonceId, NoticeKind};

/// One child of a group or of a top node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChildConfig {
    /// The name that its replicas authenticate as.
    pub name: String,
    /// Its key at this parent.
    pub key: PublicKey,
    /// The address of each replica. Reservations refer to a replica by its index here.
    pub addresses: Vec<String>,
}

/// An index into [`Fanout::children`]. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChildId(usize);

/// A child's round 1 contribution, and the replica that can sign with it.
#[derive(Debug)]
pub(crate) struct ChildNonce {
    peer: PeerId,
    /// The replica's generation at receipt, or `None` for a reserved nonce.
    generation: Option<u64>,
    pub(crate) id: NonceId,
    pub(crate) contribution: Contribution,
}

impl Borrow<Contribution> for ChildNonce {
    fn borrow(&self) -> &Contribution {
        &self.contribution
    }
}

/// Returns the contribution of each of `nonces`.
pub(crate) fn collect_contributions(nonces: &[ChildNonce]) -> Vec<Contribution> {
    nonces.iter().map(|nonce| nonce.contribution).collect()
}

/// What a group must tell its own parents about changes below it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Withdrawal {
    pub(crate) kind: NoticeKind,
    pub(crate) has_new_epoch: bool,
}

#[derive(Debug)]
struct Child {
    name: Arc<str>,
    key: PublicKey,
    parent_keys: Vec<KeyBytes>,
    peers: Vec<PeerId>,
    pool: VecDeque<ChildNonce>,
    /// Withdrawn nonces that still sign. One is released for each replacement that arrives.
    stale_pool: VecDeque<ChildNonce>,
    /// Counts signing requests. Refills also replace withdrawn nonces, so pools that they sized
    /// would grow with every withdrawal.
    demand: RateEstimate,
    /// The number of nonces that the owner is waiting for.
    backlog: usize,
    /// Whether the last refill was urgent.
    is_urgent: bool,
    /// The latest withdrawal, or request at a low rate.
    ramp_started_at: Option<Instant>,
    request_order: overtaking::RequestOrder,
    virtual_time: f64,
    /// The replica that was last asked for nonces, and how many it has been asked for in a row.
    turn: Option<(PeerId, usize)>,
}

/// A change of the links that the driver must execute.
enum LinkCommand {
    Connect,
    Disconnect,
    Reset(String),
}

/// The children of a node. `T` is the owner's state for one round.
pub(crate) struct Fanout<T> {
    children: Vec<Child>,
    /// Indexed by [`PeerId`].
    replicas: Vec<Replica>,
    rounds: FxHashMap<u64, Box<rounds::Round<T>>>,
    round_deadlines: Timers<u64>,
    last_request_id: u64,
    /// Each with the time at which it stops waiting, earliest first.
    postponed_signings: VecDeque<(Instant, reserved::UnsentSigning<T>)>,
    finished_rounds: VecDeque<(T, Outcome)>,
    link_commands: Vec<(PeerId, LinkCommand)>,
    withdrawal: Option<Withdrawal>,
    trim_at: Option<Instant>,
    next_link_timeout: Option<Instant>,
    /// Whether the owner uses [`Self::visit_overtaken_rounds`].
    pub(crate) detects_overtaking: bool,
}

impl<T> Fanout<T> {
    pub(crate) fn new() -> Self {
        Self {
            children: Vec::new(),
            replicas: Vec::new(),
            rounds: FxHashMap::default(),
            round_deadlines: Timers::default(),
            last_request_id: 0,
            postponed_signings: VecDeque::new(),
            finished_rounds: VecDeque::new(),
            link_commands: Vec::new(),
            withdrawal: None,
            trim_at: None,
            next_link_timeout: None,
            detects_overtaking: false,
        }
    }

    /// Replaces the set of children, each with the keys of the nodes that it is a child of. Links
    /// and pools of unchanged replicas stay. Links change at the next [`Self::update_state`].
    pub(crate) fn configure_children<'a>(
        &mut self,
        configs: impl Iterator<Item = (&'a ChildConfig, Vec<KeyBytes>)>,
    ) -> Vec<ChildId> {
        let mut unmatched: BTreeMap<_, _> = (self.children.iter().enumerate())
            .map(|(index, child)| ((child.name.clone(), child.key), ChildId(index)))
            .collect();
        let mut child_ids = Vec::new();
        for (config, parent_keys) in configs {
            let child_id = unmatched
                .remove(&(config.name.as_str().into(), config.key))
                .unwrap_or_else(|| self.add_child(config));
            self.children[child_id.0].parent_keys = parent_keys;
            self.configure_replicas(child_id, &config.addresses);
            child_ids.push(child_id);
        }
        for child_id in unmatched.into_values() {
            self.configure_replicas(child_id, &[]);
        }
        child_ids
    }

    /// Applies link changes and fires the timers. The owner then drains the finished rounds.
    pub(crate) fn update_state<M: StateMachine>(
        &mut self,
        now: Instant,
        actions: &mut Vec<Action<M>>,
    ) {
        for (peer, command) in std::mem::take(&mut self.link_commands) {
            actions.push(match command {
                LinkCommand::Connect => Action::Connect {
                    peer,
                    name: self.get_peer_name(peer).clone(),
                    address: self.get_replica(peer).address.clone(),
                },
                LinkCommand::Disconnect => {
                    self.close_link(now, peer);
                    Action::Disconnect { peer }
                }
                LinkCommand::Reset(reason) => Action::ResetOutbound { peer, reason },
            });
        }
        self.expire_postponed_signings(now);
        self.expire_rounds(now);
        self.withdraw_stalled_replicas(now);
        self.trim_pools(now);
    }

    /// Tops up the pools and emits the frames that are due. A low pool is refilled urgently only
    /// with `allows_urgency`: a group's pools can wait while those above it are well filled.
    pub(crate) fn flush_links<M: StateMachine>(
        &mut self,
        now: Instant,
        allows_urgency: bool,
        actions: &mut Vec<Action<M>>,
    ) {
        for index in 0..self.children.len() {
            self.refill_pool(now, ChildId(index), allows_urgency);
        }
        self.next_link_timeout = None;
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            let peer = PeerId(index as u32);
            replica.outbox.flush(now, |frame| actions.push(Action::SendOutbound { peer, frame }));
            // Slowness changes a decision only if there is another replica to choose.
            let has_siblings = self.children[replica.child.0].peers.len() > 1;
            let timeouts = [
                self.next_link_timeout,
                replica.outbox.get_next_timeout(),
                replica.quarantine.as_ref().map(|quarantine| quarantine.ends_at),
                replica.reply_due_at.filter(|_| has_siblings),
                replica.nonce_due_at.filter(|_| has_siblings),
            ];
            self.next_link_timeout = timeouts.into_iter().flatten().filter(|at| *at > now).min();
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.next_link_timeout,
            self.round_deadlines.get_next_timeout(),
            self.postponed_signings.front().map(|(expires_at, _)| *expires_at),
            self.trim_at,
        ];
        timeouts.into_iter().flatten().min()
    }

    pub(crate) fn take_withdrawal(&mut self) -> Option<Withdrawal> {
        self.withdrawal.take()
    }

    pub(crate) fn get_child_name(&self, child_id: ChildId) -> &Arc<str> {
        &self.children[child_id.0].name
    }

    fn add_child(&mut self, config: &ChildConfig) -> ChildId {
        self.children.push(Child {
            name: config.name.as_str().into(),
            key: config.key,
            parent_keys: Vec::new(),
            peers: Vec::new(),
            pool: VecDeque::new(),
            stale_pool: VecDeque::new(),
            demand: RateEstimate::default(),
            backlog: 0,
            is_urgent: false,
            ramp_started_at: None,
            request_order: overtaking::RequestOrder::default(),
            virtual_time: 0.0,
            turn: None,
        });
        ChildId(self.children.len() - 1)
    }

    fn configure_replicas(&mut self, child_id: ChildId, addresses: &[String]) {
        let mut unmatched = std::mem::take(&mut self.children[child_id.0].peers);
        for address in addresses {
            let index =
                unmatched.iter().position(|peer| *self.get_replica(*peer).address == **address);
            let peer = index.map(|index| unmatched.remove(index)).unwrap_or_else(|| {
                let peer = PeerId(self.replicas.len() as u32);
                self.replicas.push(Replica::new(child_id, address.as_str().into()));
                self.link_commands.push((peer, LinkCommand::Connect));
                peer
            });
            self.children[child_id.0].peers.push(peer);
        }
        self.link_commands
            .extend(unmatched.into_iter().map(|peer| (peer, LinkCommand::Disconnect)));
    }

    fn get_replica(&self, peer: PeerId) -> &Replica {
        &self.replicas[peer.0 as usize]
    }

    fn get_replica_mut(&mut self, peer: PeerId) -> &mut Replica {
        &mut self.replicas[peer.0 as usize]
    }

    fn get_peer_name(&self, peer: PeerId) -> &Arc<str> {
        self.get_child_name(self.get_replica(peer).child)
    }
}

/// Aggregates the keys of the `children` of `node`.
pub(crate) fn aggregate_child_keys<'a>(
    node: &str,
    children: impl IntoIterator<Item = &'a ChildConfig>,
) -> Result<GroupKey, ConfigError> {
    GroupKey::new(children.into_iter().map(|child| child.key)).map_err(|error| {
        ConfigError::InvalidChildren { node: node.into(), source: Box::new(error) }
    })
}
