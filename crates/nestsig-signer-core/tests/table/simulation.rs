//! Seeded random executions. They know no safeguard: they check only the released signatures, the confirmed
//! reservations, and that a common table forms. `NESTSIG_TABLE_SEEDS=START..END` replaces the seeds.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::*;
use crate::process::{Input, PublicNonce};

const MAX_PROCESS_COUNT: usize = 7;
/// Each is the first seed that catches one of the mutations. A change of [`Adversary`] needs a new search.
const LATE_SEEDS: [u64; 4] = [4108, 6292, 7703, 15474];

fn get_seeds(default_count: u64) -> Range<u64> {
    let Ok(seeds) = std::env::var("NESTSIG_TABLE_SEEDS") else { return 0..default_count };
    let (start, end) = seeds.split_once("..").expect("NESTSIG_TABLE_SEEDS must be START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

type Action = fn(&mut Adversary);

/// Controls the parent, the network, the processes and the dishonest witnesses.
struct Adversary {
    rng: ChaCha8Rng,
    cluster: Cluster,
    /// The slots that it signs with.
    slots: Vec<u32>,
    clone_count: usize,
    /// Whether new processes get start times that rise and fall. Otherwise all get the same.
    has_clock_steps: bool,
}

impl Adversary {
    const ACTIONS: [Action; 17] = [
        Self::start_duplicate,
        Self::start_duplicate,
        Self::replace_table,
        Self::clone_process,
        Self::end_incarnation,
        Self::fail_over,
        Self::connect_pair,
        Self::connect_peers,
        Self::open_entry,
        Self::close_entry,
        Self::sign_with_pair,
        Self::sign_with_pair,
        Self::send_request,
        Self::run_single_steps,
        |this| this.run_on_processes(Self::replay_frames),
        Self::forge_frames,
        |this| this.run_on_processes(Self::send_with_losses),
    ];

    /// Prefers the latest processes.
    fn choose_process(&mut self) -> ProcessId {
        let count = self.cluster.processes.len();
        if self.rng.random_ratio(1, 4) { count - 1 } else { self.rng.random_range(0..count) }
    }

    /// Returns `id`, and a process of each other index.
    fn choose_peers(&mut self, id: ProcessId) -> [ProcessId; 3] {
        let processes = &self.cluster.processes;
        let mut peers = [1, 2].map(|offset| {
            let index = (processes[id].index + offset) % 3;
            let ids =
                Vec::from_iter((0..processes.len()).filter(|id| processes[*id].index == index));
            *ids.choose(&mut self.rng).unwrap()
        });
        peers.shuffle(&mut self.rng);
        [id, peers[0], peers[1]]
    }

    fn choose_processes(&mut self) -> [ProcessId; 3] {
        let id = self.choose_process();
        self.choose_peers(id)
    }

    fn run_on_processes(&mut self, action: fn(&mut Self, [ProcessId; 3])) {
        let ids = self.choose_processes();
        action(self, ids)
    }

    fn choose_request(&mut self) -> (u32, u8) {
        (self.slots.choose(&mut self.rng).copied().unwrap_or(0), self.rng.random_range(X..=Y))
    }

    fn start_duplicate(&mut self) {
        if self.cluster.processes.len() < MAX_PROCESS_COUNT {
            if self.has_clock_steps {
                self.cluster.clock = self.rng.random_range(0..4);
            }
            let id = self.cluster.start_process(self.rng.random_range(0..3));
            let ids @ [_, first, second] = self.choose_peers(id);
            match self.rng.random_range(0..6) {
                0 => self.replay_frames(ids),
                1 | 2 => self.send_with_losses(ids),
                number => self.cluster.connect_pairs(&[(id, first), (id, second)][..number - 3]),
            }
        }
    }

    /// Ends two incarnations at once, and repeats the reservations.
    fn replace_table(&mut self) {
        let ids = self.choose_processes();
        ids[1..].iter().for_each(|id| self.cluster.register_again(*id));
        self.cluster.connect_all(&ids);
        for id in ids {
            self.cluster.open_entry(id);
        }
        self.cluster.connect_all(&ids);
    }

    fn clone_process(&mut self) {
        let id = self.choose_process();
        let process = &self.cluster.processes[id];
        if self.cluster.processes.len() < MAX_PROCESS_COUNT
            && !self.cluster.is_witness_dishonest[usize::from(process.index)]
        {
            let input_count = process.count_inputs();
            let distance = *[0, 0, 8, input_count].choose(&mut self.rng).unwrap();
            let distance = self.rng.random_range(0..=distance.min(input_count));
            self.cluster.roll_back_process(id, input_count - distance);
            self.clone_count += 1;
        }
    }

    fn end_incarnation(&mut self) {
        let id = self.choose_process();
        if self.rng.random() {
            self.cluster.restart_witness(id);
        }
        if self.rng.random_ratio(3, 4) {
            self.cluster.register_again(id);
        }
    }

    fn fail_over(&mut self) {
        let id = self.choose_process();
        let token = self.cluster.issue_token(self.cluster.processes[id].index);
        self.cluster.apply_input(id, Input::FailOver(token));
    }

    fn connect_pair(&mut self) {
        let [id, peer, _] = self.choose_processes();
        self.cluster.connect_pairs(&[(id, peer)]);
    }

    fn connect_peers(&mut self) {
        let [id, first, second] = self.choose_processes();
        let pair_count = self.rng.random_range(2..=3);
        self.cluster.connect_pairs(&[(id, first), (id, second), (first, second)][..pair_count]);
    }

    fn open_entry(&mut self) {
        let [id, first, second] = self.choose_processes();
        self.slots.extend(self.cluster.open_entry(id));
        self.cluster.exchange_frames(&[(id, first), (id, second)][..self.rng.random_range(0..=2)]);
    }

    fn close_entry(&mut self) {
        let (id, (slot, _)) = (self.choose_process(), self.choose_request());
        self.cluster.close_entry(id, slot);
    }

    fn sign_with_pair(&mut self) {
        let ([id, peer, _], (slot, message)) = (self.choose_processes(), self.choose_request());
        if self.rng.random() {
            self.cluster.sign_message(id, peer, slot, message);
        } else {
            // A hedged request, on a link that works in one direction.
            self.cluster.bind_message(peer, slot, message);
            if self.rng.random() {
                self.cluster.send_frames(peer, id);
            }
            self.cluster.bind_message(id, slot, message);
            self.cluster.send_frames(peer, id);
            self.cluster.flush_process(id);
        }
    }

    /// Uses the cached nonce, which may belong to an earlier entry or table.
    fn send_request(&mut self) {
        let ([id, peer, _], (slot, message)) = (self.choose_processes(), self.choose_request());
        self.cluster.apply_input(id, Input::Compute { slot, message });
        self.cluster.apply_input(id, Input::Bind);
        if self.rng.random() {
            self.cluster.exchange_frames(&[(id, peer)]);
        }
    }

    fn run_single_steps(&mut self) {
        let ids = self.choose_processes();
        for _ in 0..self.rng.random_range(1..24) {
            let (position, (slot, message)) = (self.rng.random_range(0..3), self.choose_request());
            let (id, peer) = (ids[position], ids[(position + self.rng.random_range(1..3)) % 3]);
            match self.rng.random_range(0..16) {
                0 => self.cluster.apply_input(id, Input::StartMember),
                1 => self.cluster.apply_input(id, Input::Fetch(slot)),
                2 => self.cluster.apply_input(id, Input::Compute { slot, message }),
                3 => self.cluster.apply_input(id, Input::Bind),
                4 => self.cluster.reopen_link(id, peer),
                5 => drop(self.cluster.pop_frame(id, peer)),
                6..9 => self.cluster.apply_input(id, Input::Checkpoint),
                9..12 => drop(self.cluster.acknowledge_extension(id)),
                _ => drop(self.cluster.deliver_frame(id, peer)),
            }
        }
    }

    /// Delivers a part of all that both peers have ever sent, to any receiver, possibly out of order.
    fn replay_frames(&mut self, [id, peers @ ..]: [ProcessId; 3]) {
        for peer in peers {
            let frames = &self.cluster.processes[peer].frames;
            let end = self.rng.random_range(0..=frames.len());
            let mut frames = frames[end.saturating_sub(self.rng.random_range(1..16))..end].to_vec();
            if self.rng.random() {
                frames.shuffle(&mut self.rng);
            }
            for (_, frame) in frames {
                self.cluster.apply_input(id, Input::StartMember);
                self.cluster.apply_input(id, Input::Frame(frame));
            }
        }
    }

    /// Changes one of the first bytes of the latest frames, and delivers them to their sender or to a peer.
    fn forge_frames(&mut self) {
        let ids = self.choose_processes();
        self.cluster.flush_process(ids[0]);
        let frames = &self.cluster.processes[ids[0]].frames;
        let frames = frames[frames.len().saturating_sub(3)..].to_vec();
        for (_, frame) in frames {
            let mut frame = frame.to_vec();
            frame[self.rng.random_range(0..2)] = self.rng.random_range(0..3);
            self.cluster.apply_input(ids[self.rng.random_range(0..2)], Input::Frame(frame.into()));
        }
    }

    /// Lets both peers learn of a process and answer it, on links that lose frames.
    fn send_with_losses(&mut self, [id, peers @ ..]: [ProcessId; 3]) {
        for peer in peers.repeat(2) {
            self.cluster.drop_frames(peer, id);
            self.cluster.send_frames(id, peer);
            if self.rng.random() {
                self.slots.extend(self.cluster.open_entry(peer));
            }
            self.cluster.flush_process(peer);
            while let Some(frame) = self.cluster.pop_frame(peer, id) {
                if self.rng.random_ratio(2, 3) {
                    self.cluster.apply_input(id, Input::Frame(frame));
                }
            }
        }
    }

    /// Asks pairs of processes to sign every slot, each pair with a message of its own.
    fn request_conflicting_signatures(&mut self) {
        for message in 2..5 {
            let [id, peer, _] = self.choose_processes();
            self.cluster.connect_pairs(&[(id, peer)]);
            for &slot in self.slots.iter().take(4) {
                self.cluster.bind_message(id, slot, message);
            }
            self.cluster.exchange_frames(&[(id, peer)]);
        }
    }

    /// Stops all but one process of each index, and returns whether these form a table that signs.
    fn recover_table(&mut self) -> bool {
        let ids = self.choose_processes();
        // A signer ends its incarnation when the witness refuses an extension, which it may first do for a new member.
        for _ in 0..4 {
            self.cluster.connect_all(&ids);
            let slot = self.cluster.open_entry(ids[0]);
            self.cluster.connect_all(&ids);
            let stalled_ids = Vec::from_iter(ids.into_iter().filter(|&id| {
                let process = &self.cluster.processes[id];
                process.table.get_incarnation_id() != Some(process.chain.incarnation().id())
                    || !self.cluster.is_witness_current(id)
            }));
            if stalled_ids.is_empty() {
                return self.cluster.has_common_table(&ids)
                    && slot.is_some_and(|slot| self.cluster.sign_message(ids[1], ids[2], slot, X));
            }
            stalled_ids.into_iter().for_each(|id| self.cluster.register_again(id));
        }
        false
    }
}

/// Each seed enables its own subset of the actions, since a rare execution needs few kinds of them.
fn run_adversary(seed: u64, has_clock_steps: bool) -> Adversary {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let dishonest_ratio = *[0, 0, 1, 2].choose(&mut rng).unwrap();
    let cluster = Cluster::new(seed, [(); 3].map(|()| rng.random_ratio(dishonest_ratio, 2)));
    let mut actions = Vec::from_iter(Adversary::ACTIONS.into_iter().filter(|_| rng.random()));
    actions.push(Adversary::sign_with_pair);
    let mut adversary =
        Adversary { rng, cluster, slots: Vec::new(), clone_count: 0, has_clock_steps };
    let Adversary { rng, cluster, slots, .. } = &mut adversary;
    if rng.random_ratio(7, 8) {
        cluster.connect_all(&[A, B, C]);
        let has_large_table = rng.random_ratio(1, 10);
        for id in [A, rng.random_range(A..=C)] {
            slots.extend(cluster.open_entry(id));
            if has_large_table && id == A {
                cluster.open_filler_entries(A);
            }
        }
        cluster.exchange_frames(&[(A, B), (A, C), (B, C)]);
        for id in [A, B, C] {
            slots.iter().for_each(|slot| cluster.apply_input(id, Input::Fetch(*slot)));
        }
        if rng.random() {
            adversary.sign_with_pair();
        }
    }
    for _ in 0..adversary.rng.random_range(1..16) {
        actions.choose(&mut adversary.rng).unwrap()(&mut adversary);
    }
    adversary.request_conflicting_signatures();
    adversary
}

#[test]
fn no_nonce_signs_twice() {
    let mut counts = BTreeMap::<_, usize>::new();
    for seed in get_seeds(3000).chain(LATE_SEEDS) {
        let adversary = run_adversary(seed, false);
        let processes = &adversary.cluster.processes;
        let sum_counts = |count: fn(&_) -> usize| processes.iter().map(count).sum();
        for (name, count) in [
            ("executions", 1),
            ("inputs", sum_counts(|process| process.count_inputs())),
            ("processes", processes.len()),
            ("clones", adversary.clone_count),
            ("ended members", sum_counts(|process| process.end_causes.len())),
            ("released signatures", sum_counts(|process| process.releases.len())),
            ("erased signatures", sum_counts(|process| process.failures.len())),
        ] {
            *counts.entry(name).or_default() += count;
        }
    }
    println!("{counts:?}");
}

#[test]
fn no_nonce_signs_twice_with_clock_steps_and_a_common_table_forms_again() {
    for seed in get_seeds(500) {
        assert!(run_adversary(seed, true).recover_table(), "no common table, seed {seed}");
    }
}

/// One process of each index, and an honest parent.
struct Deployment {
    seed: u64,
    rng: ChaCha8Rng,
    cluster: Cluster,
    ids: [ProcessId; 3],
    /// The issuer and the slot of each entry whose nonce is not published yet.
    pending_entries: Vec<(ProcessId, u32)>,
    reservations: BTreeMap<u32, PublicNonce>,
}

impl Deployment {
    /// Runs single steps at `ids`, whose links lose nothing unless they reopen.
    fn run_steps(&mut self, ids: &[ProcessId]) {
        for _ in 0..self.rng.random_range(0..120) {
            let [id, peer] = ids.sample_array(&mut self.rng).unwrap();
            let slot = self.choose_reservation();
            match (self.rng.random_range(0..32), slot) {
                (0..3, _) => {
                    self.pending_entries.extend(self.cluster.open_entry(id).map(|slot| (id, slot)))
                }
                (3, Some(slot)) => self.cluster.bind_message(id, slot, X),
                // A process that lacks the entry cannot cancel it.
                (4, Some(slot))
                    if self.cluster.get_public_nonce(id, slot)
                        == Some(self.reservations[&slot]) =>
                {
                    self.reservations.remove(&slot);
                    self.cluster.close_entry(id, slot);
                }
                (5, _) => self.cluster.reopen_link(id, peer),
                (6..8, _) => self.cluster.apply_input(id, Input::StartMember),
                (8..14, _) => self.cluster.apply_input(id, Input::Checkpoint),
                (14..20, _) => drop(self.cluster.acknowledge_extension(id)),
                _ => drop(self.cluster.deliver_frame(id, peer)),
            }
            let is_confirmed = |(id, slot): &mut (_, _)| self.cluster.is_confirmed(*id, *slot);
            for (id, slot) in self.pending_entries.extract_if(.., is_confirmed) {
                self.reservations.insert(slot, self.cluster.get_public_nonce(id, slot).unwrap());
            }
        }
    }

    fn choose_reservation(&mut self) -> Option<u32> {
        Vec::from_iter(self.reservations.keys().copied()).choose(&mut self.rng).copied()
    }

    /// Asserts that each of `ids` has every reservation, and that one signs. No link reopens for it.
    fn check_reservations(&mut self, ids: &[ProcessId]) {
        let pairs = ids.iter().flat_map(|first| ids.iter().map(|second| (*first, *second)));
        let pairs = Vec::from_iter(pairs.filter(|(first, second)| first < second));
        self.cluster.exchange_frames(&pairs);
        let (id, seed) = (*ids.choose(&mut self.rng).unwrap(), self.seed);
        for (&slot, &nonce) in &self.reservations {
            let entry = self.cluster.processes[id].table.get_live_entry(slot);
            assert!(entry.is_some(), "reservation lost, seed {seed}");
            assert!(
                self.cluster.get_public_nonce(id, slot) == Some(nonce),
                "reservation lost, seed {seed}"
            );
        }
        if let Some(slot) = self.choose_reservation() {
            let release_count = self.cluster.processes[id].releases.len();
            self.cluster.bind_message(id, slot, X);
            self.cluster.exchange_frames(&pairs);
            assert!(
                self.cluster.processes[id].releases.len() > release_count,
                "no signature, seed {seed}"
            );
        }
    }

    /// Fails one process or its witness, checks the other two, and lets it return.
    fn run_failure(&mut self) {
        self.ids.shuffle(&mut self.rng);
        let [failed_id, peers @ ..] = self.ids;
        self.pending_entries.retain(|(id, _)| *id != failed_id);
        self.run_steps(&peers);
        self.check_reservations(&peers);
        // The successor may fail again before it has joined.
        for _ in 0..self.rng.random_range(1..=2) {
            let id = self.ids[0];
            self.pending_entries.retain(|(issuer, _)| *issuer != id);
            match self.rng.random_range(0..4) {
                0 => self.ids[0] = self.cluster.start_process(self.cluster.processes[id].index),
                1 => self.cluster.register_again(id),
                2 => {
                    let input_count =
                        self.rng.random_range(0..=self.cluster.processes[id].count_inputs());
                    self.ids[0] = self.cluster.roll_back_process(id, input_count);
                    self.cluster.register_again(self.ids[0]);
                }
                // A pause or a partition.
                _ => {}
            }
            for peer in peers {
                self.cluster.reopen_link(self.ids[0], peer);
                self.cluster.reopen_link(peer, self.ids[0]);
            }
            self.run_steps(&self.ids.clone());
        }
        self.check_reservations(&self.ids.clone());
        assert!(self.cluster.has_common_table(&self.ids), "no common table, seed {}", self.seed);
    }
}

#[test]
fn reservations_survive_successive_single_failures() {
    let mut reservation_count = 0;
    for seed in get_seeds(100) {
        let (rng, mut cluster) = (ChaCha8Rng::seed_from_u64(seed), Cluster::new(seed, [false; 3]));
        cluster.connect_all(&[A, B, C]);
        if seed % 16 == 15 {
            cluster.open_filler_entries(A);
        }
        let (pending_entries, reservations) = Default::default();
        let mut deployment =
            Deployment { seed, rng, cluster, ids: [A, B, C], pending_entries, reservations };
        for _ in 0..6 {
            deployment.run_steps(&deployment.ids.clone());
            deployment.run_failure();
        }
        reservation_count += deployment.reservations.len();
    }
    println!("{reservation_count} reservations have survived");
    assert!(reservation_count > 0);
}
