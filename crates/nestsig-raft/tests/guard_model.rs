//! An exhaustive search of a model of Raft with the rejoin guard. The crate's README.md
//! describes what the model leaves out.
//!
//! A call and its response are one step. A late response is equivalent to a caller that acts on it
//! late, so winning an election and committing are steps of their own.

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::FixedState;

const MEMBER_COUNT: usize = 3;
const MAX_LOG_LENGTH: usize = 8;
const RANDOM_TERM_INCREMENT: usize = 8;
const ALL_MEMBERS: MemberSet = 0b111;

/// One bit for each member.
type MemberSet = u8;
/// `term * MEMBER_COUNT + candidate`, which orders votes as openraft does.
type Vote = u8;
/// The vote of the last entry, and the length of the log.
type LogId = (Vote, u8);

fn is_majority(members: MemberSet, voters: MemberSet) -> bool {
    2 * (members & voters).count_ones() > voters.count_ones()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    vote: Vote,
    /// The number of earlier proposals, which makes the content unique.
    serial: u8,
    voters: MemberSet,
    /// Differs from `voters` during a joint consensus.
    previous_voters: MemberSet,
}

impl Entry {
    fn is_quorum(&self, members: MemberSet) -> bool {
        is_majority(members, self.voters) && is_majority(members, self.previous_voters)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    entries: [Entry; MAX_LOG_LENGTH],
    length: u8,
}

impl Log {
    fn get_entries(&self) -> &[Entry] {
        &self.entries[..self.length.into()]
    }

    fn get_last_entry(&self) -> Entry {
        self.get_entries().last().copied().unwrap_or_default()
    }

    fn get_log_id(&self) -> LogId {
        (self.get_last_entry().vote, self.length)
    }

    fn get_prefix(mut self, length: u8) -> Self {
        self.entries[length.into()..].fill(Entry::default());
        Self { length, ..self }
    }

    fn starts_with(&self, prefix: &Self) -> bool {
        self.get_entries().starts_with(prefix.get_entries())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        supporters: MemberSet,
    },
    Leader {
        matched_lengths: [u8; MEMBER_COUNT],
    },
    Rejoining(Poll),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Poll {
    /// An entry with at least this serial was proposed after the start, and can be the barrier.
    first_serial: u8,
    is_second_round: bool,
    respondents: MemberSet,
    vote: Vote,
    log_id: LogId,
    voters: MemberSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    vote: Vote,
    log: Log,
    role: Role,
    /// Until the log reaches it.
    floor: Option<LogId>,
    is_stale: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    elections: u8,
    proposals: u8,
    restarts: u8,
    sync_notices: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    members: [Member; MEMBER_COUNT],
    /// A follower, and a leader's log that is on its way there with the notice that it is synced.
    sync_notice: Option<(u8, Log)>,
    committed: Log,
    /// What the store's witnesses hold, if the model has them.
    witnessed: Option<Log>,
    /// What they held when a member with an old disk first rejoined through them. Only later entries may be lost.
    protected: Option<Log>,
    has_conflict: bool,
    next_serial: u8,
    budget: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PlantedBug {
    FloorLacksVote,
    FloorLacksLogId,
    PollOmitsConfiguredMembers,
    SyncNoticeSurvivesPoll,
    WitnessedEntriesAreNotRequired,
    /// No bug of the code: it shows that the witnesses protect no entry that they lack.
    UnwitnessedEntriesAreProtected,
}

impl State {
    /// Member 0 leads. Every member is configured with all three.
    fn new(voters: MemberSet, budget: Budget) -> Self {
        let mut log = Log { length: 1, ..Log::default() };
        log.entries[0] = Entry { voters, previous_voters: voters, ..Entry::default() };
        let mut members = std::array::from_fn(|id| Member {
            log: log.get_prefix(voters >> id & 1),
            ..Member::default()
        });
        members[0].role = Role::Leader { matched_lengths: [0; MEMBER_COUNT] };
        Self {
            members,
            sync_notice: None,
            committed: log,
            witnessed: None,
            protected: None,
            has_conflict: false,
            next_serial: 1,
            budget,
        }
    }

    fn append_entry(&mut self, id: usize, membership: Entry) {
        let Member { vote, log, .. } = &mut self.members[id];
        log.entries[usize::from(log.length)] =
            Entry { vote: *vote, serial: self.next_serial, ..membership };
        log.length += 1;
        self.next_serial += 1;
    }

    fn commit_log(&mut self, log: Log) {
        if !self.committed.starts_with(&log) {
            let required = self.protected.unwrap_or(self.committed);
            self.has_conflict |= !log.starts_with(&required) && !required.starts_with(&log);
            self.committed = log;
        }
    }
}

impl Member {
    fn is_running(&self) -> bool {
        !matches!(self.role, Role::Rejoining(_))
    }

    /// Like Raft, it compares only log IDs, and keeps a longer log that matches.
    fn receive_log(&mut self, log: Log) {
        (self.vote, self.role) = (log.get_last_entry().vote, Role::Follower);
        if self.log.get_prefix(log.length.min(self.log.length)).get_log_id() != log.get_log_id() {
            self.log = log;
        }
        self.update_floor(self.floor);
    }

    fn leave_guard(&mut self, id: usize, vote: Vote, log_id: LogId, bug: Option<PlantedBug>) {
        if vote > self.vote && bug != Some(PlantedBug::FloorLacksVote) {
            let is_own_vote = usize::from(vote) % MEMBER_COUNT == id;
            self.vote = vote + if is_own_vote { MEMBER_COUNT as u8 } else { 0 };
        }
        self.role = Role::Follower;
        self.update_floor(Some(log_id).filter(|_| bug != Some(PlantedBug::FloorLacksLogId)));
    }

    fn update_floor(&mut self, floor: Option<LogId>) {
        self.floor = floor.filter(|log_id| *log_id > self.log.get_log_id());
        self.is_stale &= self.floor.is_some();
    }
}

/// Collects the successors of one state.
struct Steps {
    state: State,
    bug: Option<PlantedBug>,
    successors: Vec<State>,
}

impl Steps {
    fn add_step(&mut self, change: impl FnOnce(&mut State)) {
        let mut state = self.state;
        change(&mut state);
        self.successors.push(state);
    }

    fn add_all_steps(&mut self) {
        for (id, member) in self.state.members.into_iter().enumerate() {
            self.add_restarts(id, member);
            match member.role {
                Role::Follower => self.add_campaign(id, member),
                Role::Candidate { supporters } => {
                    self.add_campaign(id, member);
                    self.add_candidate_steps(id, member, supporters);
                }
                Role::Leader { matched_lengths } => {
                    self.add_leader_steps(id, member, matched_lengths)
                }
                Role::Rejoining(poll) => self.add_guard_steps(id, poll),
            }
        }
        if self.state.witnessed.is_some_and(|log| self.state.committed.starts_with(&log)) {
            self.add_step(|state| state.witnessed = Some(state.committed));
        }
        if let Some((id, log)) = self.state.sync_notice
            && self.state.members[usize::from(id)].vote == log.get_last_entry().vote
        {
            self.add_step(|state| {
                state.sync_notice = None;
                state.members[usize::from(id)].receive_log(log);
                state.commit_log(log);
            });
        }
    }

    /// The disk is current, or has any prefix of the log and the oldest vote that fits it.
    fn add_restarts(&mut self, id: usize, member: Member) {
        let State { members, committed, budget, next_serial, .. } = self.state;
        let Some(restarts) = budget.restarts.checked_sub(1) else { return };
        let may_lose_data = committed.get_last_entry().voters.count_ones() > 1
            && (member.is_stale || members.iter().all(|member| !member.is_stale));
        let old_logs = (0..=member.log.length)
            .filter(|_| may_lose_data)
            .map(|length| member.log.get_prefix(length));
        let old_disks = old_logs.map(|log| (log.get_last_entry().vote, log));
        for (vote, log) in old_disks.chain([(member.vote, member.log)]) {
            let (log_id, voters) = (log.get_log_id(), log.get_last_entry().voters);
            let poll = Poll { first_serial: next_serial, vote, log_id, voters, ..Poll::default() };
            let is_stale = member.is_stale || (vote, log) != (member.vote, member.log);
            self.add_step(|state| {
                state.budget.restarts = restarts;
                state.sync_notice.take_if(|(receiver_id, _)| usize::from(*receiver_id) == id);
                state.members[id] =
                    Member { vote, log, role: Role::Rejoining(poll), floor: None, is_stale };
            });
        }
    }

    fn add_campaign(&mut self, id: usize, member: Member) {
        let is_voter = member.log.get_last_entry().voters >> id & 1 == 1;
        if self.state.budget.elections > 0 && member.floor.is_none() && is_voter {
            let vote = ((usize::from(member.vote) / MEMBER_COUNT + 1) * MEMBER_COUNT + id) as Vote;
            self.add_step(|state| {
                state.budget.elections -= 1;
                state.members[id] =
                    Member { vote, role: Role::Candidate { supporters: 1 << id }, ..member };
            });
        }
    }

    fn add_candidate_steps(&mut self, id: usize, candidate: Member, supporters: MemberSet) {
        let (log_id, membership) = (candidate.log.get_log_id(), candidate.log.get_last_entry());
        for (voter_id, voter) in self.state.members.into_iter().enumerate() {
            let is_log_current = log_id >= voter.floor.unwrap_or(voter.log.get_log_id());
            if voter.is_running() && candidate.vote > voter.vote && is_log_current {
                self.add_step(|state| {
                    state.members[voter_id] =
                        Member { vote: candidate.vote, role: Role::Follower, ..voter };
                    state.members[id].role =
                        Role::Candidate { supporters: supporters | 1 << voter_id };
                });
            }
        }
        if membership.is_quorum(supporters) {
            self.add_step(|state| {
                state.members[id].role = Role::Leader { matched_lengths: [0; MEMBER_COUNT] };
                state.append_entry(id, membership);
            });
        }
    }

    fn add_leader_steps(&mut self, id: usize, leader: Member, matched_lengths: [u8; MEMBER_COUNT]) {
        let (State { members, committed, budget, .. }, log) = (self.state, leader.log);
        let membership = log.get_last_entry();
        let is_settled =
            Entry { serial: membership.serial, ..committed.get_last_entry() } == membership;
        for (follower_id, follower) in members.into_iter().enumerate() {
            if follower_id == id || !follower.is_running() || follower.vote > leader.vote {
                continue;
            }
            self.add_step(|state| {
                let mut matched_lengths = matched_lengths;
                matched_lengths[follower_id] = log.length;
                state.members[id].role = Role::Leader { matched_lengths };
                state.members[follower_id].receive_log(log);
            });
            let is_pair = is_settled
                && follower.vote == leader.vote
                && membership.is_quorum(1 << id | 1 << follower_id);
            if budget.sync_notices > 0 && is_pair {
                self.add_step(|state| {
                    state.budget.sync_notices -= 1;
                    state.sync_notice = Some((follower_id as u8, log));
                });
            }
        }
        for prefix in (1..=log.length).map(|length| log.get_prefix(length)) {
            let holder_ids = (0..MEMBER_COUNT).filter(|id| matched_lengths[*id] >= prefix.length);
            let holders = holder_ids.fold(1 << id, |holders, id| holders | 1 << id);
            if prefix.get_last_entry().vote == leader.vote && membership.is_quorum(holders) {
                self.add_step(|state| state.commit_log(prefix));
            }
        }
        let Entry { voters, previous_voters, .. } = membership;
        let next_voters =
            if voters == previous_voters { (voters << 1 | 1) & ALL_MEMBERS } else { voters };
        let change = is_settled.then_some(Entry {
            voters: next_voters,
            previous_voters: voters,
            ..membership
        });
        for membership in change.into_iter().chain([membership]).filter(|_| budget.proposals > 0) {
            self.add_step(|state| {
                state.budget.proposals -= 1;
                state.append_entry(id, membership);
            });
        }
    }

    fn add_guard_steps(&mut self, id: usize, poll: Poll) {
        let (State { members, committed, .. }, bug) = (self.state, self.bug);
        for (length, entry) in (1..).zip(committed.get_entries()) {
            if entry.serial >= poll.first_serial {
                self.add_step(|state| {
                    state.members[id].leave_guard(id, entry.vote, (entry.vote, length), bug)
                });
            }
        }
        for (peer_id, peer) in members.into_iter().enumerate() {
            if peer_id == id || poll.respondents >> peer_id & 1 == 1 {
                continue;
            }
            let (log_id, voters) = (poll.log_id, poll.voters)
                .max((peer.log.get_log_id(), peer.log.get_last_entry().voters));
            let (respondents, vote) = (poll.respondents | 1 << peer_id, poll.vote.max(peer.vote));
            self.add_step(|state| {
                state.members[id].role =
                    Role::Rejoining(Poll { respondents, vote, log_id, voters, ..poll });
                if bug != Some(PlantedBug::SyncNoticeSurvivesPoll) {
                    state
                        .sync_notice
                        .take_if(|(receiver_id, _)| usize::from(*receiver_id) == peer_id);
                }
            });
        }
        self.add_witnessed_rejoin(id, poll);
        let needs_all = bug != Some(PlantedBug::PollOmitsConfiguredMembers);
        let required = if needs_all { ALL_MEMBERS } else { poll.voters };
        if poll.voters != 0 && required & !(poll.respondents | 1 << id) == 0 {
            self.add_step(|state| match poll.is_second_round {
                true => state.members[id].leave_guard(id, poll.vote, poll.log_id, bug),
                false => {
                    state.members[id].role =
                        Role::Rejoining(Poll { is_second_round: true, respondents: 0, ..poll })
                }
            });
        }
    }

    /// One peer has answered. The model also lets that be a leader or its follower, which the code does not.
    fn add_witnessed_rejoin(&mut self, id: usize, poll: Poll) {
        let (Some(witnessed), member, bug) =
            (self.state.witnessed, self.state.members[id], self.bug)
        else {
            return;
        };
        let has_entries = member.log.starts_with(&witnessed)
            || bug == Some(PlantedBug::WitnessedEntriesAreNotRequired);
        if has_entries && poll.respondents.count_ones() == 1 && poll.voters == ALL_MEMBERS {
            // A random term exceeds those of all elections.
            let term = usize::from(poll.vote) / MEMBER_COUNT + RANDOM_TERM_INCREMENT;
            self.add_step(|state| {
                if member.is_stale && bug != Some(PlantedBug::UnwitnessedEntriesAreProtected) {
                    state.protected.get_or_insert(witnessed);
                }
                state.members[id].vote = (term * MEMBER_COUNT + id) as Vote;
                state.members[id].leave_guard(id, poll.vote, poll.log_id, bug);
            });
        }
    }
}

/// Returns the number of reachable states, or one in which two committed logs conflict. Like TLC,
/// it remembers a state by a 64-bit fingerprint.
fn search_states(initial_state: State, bug: Option<PlantedBug>) -> Result<usize, Box<State>> {
    let mut fingerprints = HashSet::default();
    let mut stack = vec![initial_state];
    let mut steps = Steps { state: initial_state, bug, successors: Vec::new() };
    while let Some(state) = stack.pop() {
        if state.has_conflict {
            return Err(state.into());
        }
        steps.state = state;
        steps.add_all_steps();
        stack.extend(steps.successors.drain(..).filter(|next| {
            *next != state && fingerprints.insert(FixedState::default().hash_one(next))
        }));
    }
    Ok(fingerprints.len() + 1)
}

fn read_limit(variable_name: &str) -> u8 {
    std::env::var(variable_name).map_or(1, |text| text.parse().expect(variable_name))
}

/// Returns a store of three members, and one whose proposals suffice to grow from one to three.
fn create_initial_states() -> [State; 2] {
    let [elections, restarts] =
        ["NESTSIG_MODEL_ELECTIONS", "NESTSIG_MODEL_RESTARTS"].map(read_limit);
    let budget = Budget { elections, proposals: 1, restarts, sync_notices: 1 };
    [
        State::new(ALL_MEMBERS, budget),
        State::new(0b001, Budget { proposals: 4, sync_notices: 0, ..budget }),
    ]
}

#[test]
fn three_members_lose_no_committed_entry() {
    println!("{} states", search_states(create_initial_states()[0], None).unwrap());
}

#[test]
fn growth_from_one_member_loses_no_committed_entry() {
    println!("{} states", search_states(create_initial_states()[1], None).unwrap());
}

fn create_witnessed_state() -> State {
    let [state, _] = create_initial_states();
    State { witnessed: Some(state.committed), ..state }
}

/// Unless a disk is old, it loses no committed entry either.
#[test]
fn three_members_that_rejoin_through_the_witnesses_lose_no_witnessed_entry() {
    println!("{} states", search_states(create_witnessed_state(), None).unwrap());
}

#[test]
fn each_planted_bug_loses_a_committed_entry() {
    let [three_members, one_member] = create_initial_states();
    for (initial_state, bug) in [
        (three_members, PlantedBug::FloorLacksVote),
        (three_members, PlantedBug::FloorLacksLogId),
        (three_members, PlantedBug::SyncNoticeSurvivesPoll),
        (one_member, PlantedBug::PollOmitsConfiguredMembers),
        (create_witnessed_state(), PlantedBug::WitnessedEntriesAreNotRequired),
        (create_witnessed_state(), PlantedBug::UnwitnessedEntriesAreProtected),
    ] {
        assert!(search_states(initial_state, Some(bug)).is_err(), "{bug:?}");
    }
}
