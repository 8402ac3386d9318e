use std::sync::mpsc;

use super::*;
use crate::{CounterpartySignRequest, Session, SignRequest};

/// A dispatcher in virtual time, whose coordinators answer heartbeats unless paused.
struct Scenario {
    dispatcher: Dispatcher,
    now: Instant,
    paused_index: Option<usize>,
    /// The coordinator index, tag and `timeout_ms` of each call sent.
    sent: Vec<(usize, u64, Option<u32>)>,
}

type Outcome = mpsc::Receiver<Result<(), ErrorCode>>;

impl Scenario {
    fn new(coordinator_count: usize) -> Self {
        let now = Instant::now();
        let dispatcher = Dispatcher::new(coordinator_count, &ClientOptions::default(), 0);
        let mut scenario = Self { dispatcher, now, paused_index: None, sent: Vec::new() };
        (0..coordinator_count)
            .for_each(|index| scenario.deliver_batch(index, ReplyBatch::default()));
        scenario
    }

    fn flush_outboxes(&mut self) {
        let mut heartbeats = Vec::new();
        self.dispatcher.flush_outboxes(|index, calls| {
            heartbeats
                .extend((calls.is_empty() && self.paused_index != Some(index)).then_some(index));
            for call in calls {
                self.sent.push((
                    index,
                    call.tag,
                    *find_timeout_field(&mut call.request.unwrap()).unwrap(),
                ));
            }
        });
        heartbeats.into_iter().for_each(|index| self.deliver_batch(index, ReplyBatch::default()));
    }

    fn submit_call(&mut self) -> Outcome {
        self.submit_request(Request::Sign(SignRequest::default()))
    }

    fn submit_reserved_session(&mut self) -> Outcome {
        let request = CounterpartySignRequest { nonce_id: Some("a".into()), ..Default::default() };
        self.submit_request(Request::SignWithCounterparty(request))
    }

    fn submit_request(&mut self, request: Request) -> Outcome {
        self.submit_routed(request, Route::Any)
    }

    fn submit_routed(&mut self, request: Request, route: Route) -> Outcome {
        let (sender, receiver) = mpsc::channel();
        let callback: Callback = Box::new(move |result| {
            let _ = sender.send(result.map(drop).map_err(|error| error.code()));
        });
        self.dispatcher.submit_call(
            Box::new(Submission { request, route, expectation: None, callback }),
            self.now,
        );
        self.flush_outboxes();
        receiver
    }

    fn deliver_batch(&mut self, index: usize, batch: ReplyBatch) {
        self.dispatcher.handle_batch(index, batch, self.now);
        self.flush_outboxes();
    }

    fn deliver_reply(&mut self, index: usize, tag: u64, result: Result<(), ErrorCode>) {
        self.deliver_batch(index, build_batch(tag, result));
    }

    fn close_connection(&mut self, index: usize) {
        self.dispatcher.handle_disconnection(
            index,
            Error::new(ErrorCode::OutcomeUnknown, "connection reset"),
            self.now,
        );
        self.flush_outboxes();
    }

    fn advance_time(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.now < end {
            self.now += TICK_INTERVAL;
            self.dispatcher.handle_tick(self.now);
            self.flush_outboxes();
        }
    }
}

fn build_batch(tag: u64, result: Result<(), ErrorCode>) -> ReplyBatch {
    let response = match result {
        Ok(()) => Response::Session(Session::default()),
        Err(code) => Response::Error(Error::new(code, "")),
    };
    ReplyBatch { replies: vec![Reply { tag, response: Some(response) }], ..Default::default() }
}

#[test]
fn closed_connection_repeats_the_call_with_its_remaining_time() {
    let mut scenario = Scenario::new(3);
    let outcome = scenario.submit_call();
    scenario.advance_time(500);
    scenario.close_connection(0);
    assert_eq!(scenario.sent, [(0, 0, None), (1, 0, Some(1500))]);
    scenario.deliver_reply(1, 0, Ok(()));
    assert_eq!(outcome.try_recv(), Ok(Ok(())));
}

#[test]
fn paused_coordinator_is_avoided_until_it_answers() {
    let mut scenario = Scenario::new(2);
    scenario.paused_index = Some(0);
    let outcome = scenario.submit_call();
    scenario.advance_time(300);
    scenario.submit_call();
    scenario.submit_call();
    assert_eq!(scenario.sent, [(0, 0, None), (1, 0, Some(1760)), (1, 1, None), (1, 2, None)]);

    scenario.deliver_reply(0, 0, Ok(()));
    assert_eq!(outcome.try_recv(), Ok(Ok(())));
    scenario.submit_call();
    assert_eq!(scenario.sent.last(), Some(&(0, 3, None)));
}

#[test]
fn slow_sessions_are_not_repeated_before_half_of_their_timeout() {
    let mut scenario = Scenario::new(3);
    for _ in 0..50 {
        // A tick and a submission share one flush, so the call must not displace the heartbeat.
        scenario.now += TICK_INTERVAL;
        scenario.dispatcher.handle_tick(scenario.now);
        scenario.submit_call();
    }
    scenario.deliver_reply(0, 0, Err(ErrorCode::Failed));
    assert_eq!(scenario.sent.len(), 50);
}

#[test]
fn overdue_session_is_repeated_once_unless_its_nonce_is_reserved() {
    let mut scenario = Scenario::new(3);
    let outcome = scenario.submit_call();
    scenario.submit_reserved_session();
    scenario.advance_time(1800);
    assert_eq!(scenario.sent, [(0, 0, None), (0, 1, None), (1, 0, Some(1000))]);
    scenario.deliver_reply(1, 0, Ok(()));
    assert_eq!(outcome.try_recv(), Ok(Ok(())));
}

#[test]
fn general_overload_stops_repeats() {
    let mut scenario = Scenario::new(3);
    let mut answered_count = 0;
    for _ in 0..100 {
        let outcome = scenario.submit_call();
        while let Some(&(index, tag, _)) = scenario.sent.get(answered_count) {
            answered_count += 1;
            scenario.deliver_reply(index, tag, Err(ErrorCode::Overloaded));
        }
        assert_eq!(outcome.try_recv(), Ok(Err(ErrorCode::Overloaded)));
    }
    assert_eq!(scenario.sent.len(), 102);
}

#[test]
fn rejection_after_a_lost_call_is_an_unknown_outcome() {
    let mut scenario = Scenario::new(2);
    let outcome = scenario.submit_call();
    scenario.close_connection(0);
    scenario.advance_time(1920);
    scenario.deliver_reply(1, 0, Err(ErrorCode::Overloaded));
    assert_eq!(outcome.try_recv(), Ok(Err(ErrorCode::OutcomeUnknown)));
}

#[test]
fn unknown_outcome_is_repeated_only_with_the_minimum_timeout() {
    let mut scenario = Scenario::new(3);
    let outcome = scenario.submit_reserved_session();
    scenario.advance_time(1900);
    scenario.deliver_reply(0, 0, Err(ErrorCode::OutcomeUnknown));
    scenario.advance_time(20);
    scenario.deliver_reply(1, 0, Err(ErrorCode::OutcomeUnknown));
    assert_eq!(scenario.sent, [(0, 0, None), (1, 0, Some(100))]);
    assert_eq!(outcome.try_recv(), Ok(Err(ErrorCode::OutcomeUnknown)));
}

#[test]
fn repeat_with_little_time_keeps_the_first_late_subtree() {
    let (mut scenario, (sender, receiver)) = (Scenario::new(2), mpsc::channel());
    let callback: Callback = Box::new(move |result| drop(sender.send(result)));
    let submission = Submission {
        request: Request::Sign(SignRequest::default()),
        route: Route::Any,
        expectation: None,
        callback,
    };
    scenario.dispatcher.submit_call(Box::new(submission), scenario.now);
    let culprit =
        crate::Culprit { path: vec!["desk".into()], reason: "late".into(), sealed_report: None };
    for (index, elapsed_ms, culprits) in [(0, 1800, vec![culprit.clone()]), (1, 190, Vec::new())] {
        scenario.advance_time(elapsed_ms);
        let error = Error { culprits, ..Error::new(ErrorCode::OutcomeUnknown, "") };
        let replies = vec![Reply { tag: 0, response: Some(Response::Error(error)) }];
        scenario.deliver_batch(index, ReplyBatch { replies, ..Default::default() });
    }
    scenario.advance_time(2000);
    assert_eq!(receiver.try_recv().unwrap().unwrap_err().culprits, [culprit]);
}

#[test]
fn early_unknown_outcome_of_every_coordinator_is_repeated() {
    let mut scenario = Scenario::new(2);
    let outcome = scenario.submit_call();
    scenario.deliver_reply(0, 0, Err(ErrorCode::OutcomeUnknown));
    scenario.deliver_reply(1, 0, Err(ErrorCode::OutcomeUnknown));
    assert_eq!(scenario.sent.len(), 2);
    scenario.advance_time(200);
    assert_eq!(scenario.sent[2..], [(0, 0, Some(1980))]);
    scenario.deliver_reply(0, 0, Ok(()));
    assert_eq!(outcome.try_recv(), Ok(Ok(())));
}

#[test]
fn calls_wait_for_the_only_coordinator_to_restart() {
    let mut scenario = Scenario::new(1);
    scenario.submit_call();
    scenario.deliver_batch(
        0,
        ReplyBatch { draining: true, ..build_batch(0, Err(ErrorCode::Overloaded)) },
    );
    scenario.submit_call();
    scenario.close_connection(0);
    scenario.advance_time(400);
    scenario.deliver_batch(0, ReplyBatch::default());
    assert_eq!(scenario.sent, [(0, 0, None), (0, 0, Some(1600)), (0, 1, Some(1600))]);
}

fn build_batch_without_store(tag: u64, result: Result<(), ErrorCode>) -> ReplyBatch {
    ReplyBatch { store_unavailable: true, ..build_batch(tag, result) }
}

#[test]
fn calls_try_each_coordinator_without_a_store_once_and_then_wait_for_any() {
    let mut scenario = Scenario::new(2);
    let outcome = scenario.submit_call();
    scenario.deliver_batch(1, ReplyBatch { store_unavailable: true, ..Default::default() });
    for index in 0..2 {
        scenario.deliver_batch(index, build_batch_without_store(0, Err(ErrorCode::Overloaded)));
    }
    assert_eq!(scenario.sent, [(0, 0, None), (1, 0, Some(2000))]);
    assert!(outcome.try_recv().is_err());
    scenario.deliver_batch(1, ReplyBatch::default());
    assert_eq!(scenario.sent[2..], [(1, 0, Some(2000))]);
}

#[test]
fn coordinator_whose_store_takes_no_writes_returns_recorded_answers() {
    for request in [
        Request::GetSession(Default::default()),
        Request::Sign(Default::default()),
        Request::SignWithCounterparty(Default::default()),
        Request::GetNonce(Default::default()),
    ] {
        let mut scenario = Scenario::new(1);
        scenario.deliver_batch(0, ReplyBatch { store_unavailable: true, ..Default::default() });
        let outcome = scenario.submit_request(request);
        assert_eq!(scenario.sent, [(0, 0, None)]);
        scenario.deliver_batch(0, build_batch_without_store(0, Ok(())));
        assert_eq!(outcome.try_recv(), Ok(Ok(())));
    }
}

#[test]
fn rejection_that_arrives_with_the_end_of_an_outage_is_repeated() {
    let mut scenario = Scenario::new(1);
    scenario.deliver_batch(0, ReplyBatch { store_unavailable: true, ..Default::default() });
    let outcome = scenario.submit_call();
    scenario.deliver_reply(0, 0, Err(ErrorCode::Overloaded));
    scenario.advance_time(500);
    assert_eq!((scenario.sent.len(), outcome.try_recv().ok()), (2, None));
}

#[test]
fn expiry_distinguishes_sent_from_unsent_calls() {
    let mut scenario = Scenario::new(1);
    let sent_outcome = scenario.submit_call();
    scenario.close_connection(0);
    let unsent_outcome = scenario.submit_call();
    scenario.advance_time(2100);
    assert_eq!(sent_outcome.try_recv(), Ok(Err(ErrorCode::OutcomeUnknown)));
    assert_eq!(unsent_outcome.try_recv(), Ok(Err(ErrorCode::Overloaded)));
    assert!(scenario.dispatcher.is_idle());
}

#[test]
fn coordinators_receive_calls_in_turns() {
    let mut scenario = Scenario::new(3);
    for _ in 0..512 {
        scenario.submit_call();
    }
    let turns = scenario.sent.chunk_by(|a, b| a.0 == b.0).map(|turn| (turn[0].0, turn.len()));
    assert_eq!(turns.collect::<Vec<_>>(), [(0, 128), (1, 128), (2, 128), (0, 128)]);
}

#[test]
fn remaining_coordinators_share_repeats_and_new_calls_equally() {
    let mut scenario = Scenario::new(3);
    let submit_calls =
        |scenario: &mut Scenario| (0..768).for_each(|_| drop(scenario.submit_call()));
    let take_counts = |scenario: &mut Scenario| {
        let sent = std::mem::take(&mut scenario.sent);
        [0, 1, 2].map(|index| sent.iter().filter(|call| call.0 == index).count())
    };
    submit_calls(&mut scenario);
    assert_eq!(take_counts(&mut scenario), [256, 256, 256]);
    scenario.close_connection(0);
    scenario.advance_time(20);
    assert_eq!(take_counts(&mut scenario), [0, 128, 128]);
    submit_calls(&mut scenario);
    assert_eq!(take_counts(&mut scenario), [0, 384, 384]);
}

#[test]
fn slow_coordinator_keeps_its_calls_but_gets_no_new_ones() {
    let mut scenario = Scenario::new(2);
    scenario.paused_index = Some(0);
    scenario.submit_call();
    scenario.advance_time(100);
    scenario.submit_call();
    assert_eq!(scenario.sent, [(0, 0, None), (1, 1, None)]);
}

#[test]
fn call_on_a_paused_coordinator_is_repeated_after_a_rejection() {
    let mut scenario = Scenario::new(2);
    scenario.paused_index = Some(0);
    let outcome = scenario.submit_call();
    scenario.advance_time(240);
    scenario.deliver_reply(1, 0, Err(ErrorCode::Overloaded));
    scenario.advance_time(200);
    assert_eq!(scenario.sent, [(0, 0, None), (1, 0, Some(1760)), (1, 0, Some(1720))]);
    scenario.deliver_reply(1, 0, Ok(()));
    assert_eq!(outcome.try_recv(), Ok(Ok(())));
}

#[test]
fn failover_postpones_the_repeat_of_an_overdue_session() {
    let mut scenario = Scenario::new(3);
    scenario.submit_call();
    scenario.advance_time(1000);
    scenario.close_connection(0);
    scenario.advance_time(800);
    assert_eq!(scenario.sent, [(0, 0, None), (1, 0, Some(1000)), (2, 0, Some(500))]);
}

#[test]
fn held_calls_are_released_oldest_first_at_a_paced_rate() {
    let mut scenario = Scenario::new(1);
    let submit_for_one_tick = |scenario: &mut Scenario| {
        (0..80).for_each(|_| drop(scenario.submit_call()));
        scenario.advance_time(20);
    };
    scenario.close_connection(0);
    (0..10).for_each(|_| submit_for_one_tick(&mut scenario));
    scenario.deliver_batch(0, ReplyBatch::default());
    for expected_tags in [0..208, 208..416, 416..624, 624..800] {
        let tags = scenario.sent.drain(..).map(|(_, tag, _)| tag).filter(|tag| *tag < 800);
        assert_eq!(tags.collect::<Vec<_>>(), expected_tags.collect::<Vec<_>>());
        submit_for_one_tick(&mut scenario);
    }
}

#[test]
fn held_call_outlasts_a_rejection_while_other_calls_are_rejected_continuously() {
    let mut scenario = Scenario::new(1);
    scenario.close_connection(0);
    let outcome = scenario.submit_call();
    scenario.deliver_batch(0, ReplyBatch::default());
    scenario.deliver_reply(0, 0, Err(ErrorCode::Overloaded));
    for tag in 1..=10 {
        let new_outcome = scenario.submit_call();
        scenario.deliver_reply(0, tag, Err(ErrorCode::Overloaded));
        assert_eq!(new_outcome.try_recv(), Ok(Err(ErrorCode::Overloaded)));
        scenario.advance_time(20);
    }
    assert_eq!(scenario.sent.iter().filter(|(_, tag, _)| *tag == 0).count(), 2);
    scenario.deliver_reply(0, 0, Ok(()));
    assert_eq!(outcome.try_recv(), Ok(Ok(())));
}

#[test]
fn call_for_one_coordinator_never_goes_to_another() {
    let mut scenario = Scenario::new(3);
    let outcome = scenario.submit_routed(Request::GetNonce(Default::default()), Route::Only(1));
    scenario.close_connection(1);
    scenario.advance_time(2000);
    assert_eq!(scenario.sent, [(1, 0, None)]);
    assert_eq!(outcome.try_recv(), Ok(Err(ErrorCode::OutcomeUnknown)));
}

fn create_connecting_scenario(coordinator_count: usize) -> Scenario {
    let dispatcher = Dispatcher::new(coordinator_count, &ClientOptions::default(), 0);
    Scenario { dispatcher, ..Scenario::new(coordinator_count) }
}

#[test]
fn refusal_fails_calls_only_after_every_coordinator_has_failed() {
    let mut scenario = create_connecting_scenario(2);
    let outcome = scenario.submit_call();
    let refusal = Error::new(ErrorCode::Unauthorized, "");
    scenario.dispatcher.handle_disconnection(0, refusal, scenario.now);
    scenario.advance_time(100);
    assert!(outcome.try_recv().is_err());
    scenario.close_connection(1);
    assert_eq!(outcome.try_recv(), Ok(Err(ErrorCode::Unauthorized)));
}

#[test]
fn call_with_the_minimum_timeout_waits_for_the_first_connection() {
    let mut scenario = create_connecting_scenario(1);
    let request = SignRequest { timeout_ms: Some(MIN_TIMEOUT_MS), ..Default::default() };
    scenario.submit_request(Request::Sign(request));
    scenario.advance_time(40);
    scenario.deliver_batch(0, ReplyBatch::default());
    assert_eq!(scenario.sent, [(0, 0, Some(MIN_TIMEOUT_MS))]);
}

/// Returns a call whose first copy is on the paused coordinator 0, and whose second has answered `code`.
fn answer_second_copy(request: Request, code: ErrorCode) -> (Scenario, Outcome) {
    let mut scenario = Scenario::new(2);
    scenario.paused_index = Some(0);
    let outcome = scenario.submit_request(request);
    scenario.advance_time(300);
    scenario.deliver_reply(1, 0, Err(code));
    (scenario, outcome)
}

#[test]
fn unrecorded_error_is_final_only_after_every_copy_has_answered() {
    for (request, code) in [
        (Request::EraseSession(Default::default()), ErrorCode::NotFound),
        (Request::ReleaseNonce(Default::default()), ErrorCode::NotFound),
        (Request::SignWithCounterparty(Default::default()), ErrorCode::NotFound),
        (Request::ReserveNonce(Default::default()), ErrorCode::Failed),
    ] {
        for first_result in [Ok(()), Err(code)] {
            let (mut scenario, outcome) = answer_second_copy(request.clone(), code);
            scenario.deliver_reply(0, 0, first_result);
            assert_eq!(outcome.try_recv(), Ok(first_result), "{request:?}");
        }

        let (mut scenario, outcome) = answer_second_copy(request.clone(), code);
        scenario.advance_time(2300);
        assert_eq!(outcome.try_recv(), Ok(Err(ErrorCode::OutcomeUnknown)), "{request:?}");

        let (mut scenario, outcome) = answer_second_copy(request.clone(), code);
        scenario.close_connection(0);
        scenario.deliver_reply(1, 0, Err(code));
        assert_eq!(outcome.try_recv(), Ok(Err(ErrorCode::OutcomeUnknown)), "{request:?}");
    }
}

#[test]
fn recorded_error_and_result_of_a_read_wait_for_no_other_copy() {
    for (request, code) in [
        (Request::Sign(Default::default()), ErrorCode::Failed),
        (Request::SignWithCounterparty(Default::default()), ErrorCode::NonceLost),
        (Request::ReserveNonce(Default::default()), ErrorCode::Conflict),
        (Request::EraseSession(Default::default()), ErrorCode::Expired),
        (Request::GetSession(Default::default()), ErrorCode::Failed),
        (Request::GetSession(Default::default()), ErrorCode::NotFound),
        (Request::GetNonce(Default::default()), ErrorCode::NotFound),
    ] {
        assert_eq!(answer_second_copy(request, code).1.try_recv(), Ok(Err(code)));
    }
}

#[test]
fn callers_repeats_rotate_over_the_coordinators_that_leave_them_unknown() {
    let mut scenario = Scenario::new(3);
    for (tag, index) in [0, 1, 2, 0].into_iter().enumerate() {
        let outcome = scenario.submit_reserved_session();
        assert_eq!(scenario.sent.last().unwrap().0, index);
        scenario.advance_time(DEFAULT_TIMEOUT_MS.into());
        scenario.deliver_reply(index, tag as u64, Err(ErrorCode::OutcomeUnknown));
        assert_eq!(outcome.try_recv(), Ok(Err(ErrorCode::OutcomeUnknown)));
        scenario.advance_time(1000);
    }
}

/// A scan of all calls at each tick would visit each 125 times, and starve the replies of a large backlog.
#[test]
fn ticks_visit_each_unanswered_call_a_bounded_number_of_times() {
    const CALL_COUNT: usize = 20_000;
    for (coordinator_count, is_connected) in [(1, true), (3, true), (1, false)] {
        let mut scenario = Scenario::new(coordinator_count);
        if !is_connected {
            scenario.close_connection(0);
        }
        (0..CALL_COUNT).for_each(|_| drop(scenario.submit_call()));
        scenario.advance_time(2500);
        assert!(scenario.dispatcher.is_idle());
        let count = scenario.dispatcher.router.reconciliation_count;
        assert!(count <= 8 * CALL_COUNT, "{count} visits with {coordinator_count} coordinators");
    }
}

#[test]
fn slow_coordinator_gets_only_the_calls_that_it_keeps_up_with() {
    // The coordinators answer up to this many calls per tick, of the 600 that arrive.
    for (capacities, expected_range) in [([250, 250, 250], 31..36), ([300, 50, 300], 5..12)] {
        let mut scenario = Scenario::new(3);
        let mut answered_counts = [0; 3];
        for _ in 0..40 {
            (0..600).for_each(|_| drop(scenario.submit_call()));
            for (index, answered_count) in answered_counts.iter_mut().enumerate() {
                let sent = scenario.sent.iter().filter(|(other, ..)| *other == index);
                let tags = sent.map(|(_, tag, _)| *tag).skip(*answered_count);
                for tag in Vec::from_iter(tags.take(capacities[index])) {
                    scenario.deliver_reply(index, tag, Ok(()));
                    *answered_count += 1;
                }
            }
            scenario.advance_time(20);
        }
        let slow_count = scenario.sent.iter().filter(|(index, ..)| *index == 1).count();
        let percent = 100 * slow_count / scenario.sent.len();
        assert!(expected_range.contains(&percent), "{capacities:?}: {percent}%");
    }
}
