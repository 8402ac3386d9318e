//! Timers, jobs, monitoring and shutdown.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_runtime::{MAX_DRAIN_DURATION, Monitor, WorkerPool};
use nestsig_tls::testing::TestAuthority;
use nestsig_wire::machine::{Action, Event, create_job};
use thread_priority::{NormalThreadSchedulePolicy, ThreadSchedulePolicy};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use crate::fixture::{PEER, ScriptedMachine, TestNode, assert_next_event, start_linked_nodes};

#[tokio::test]
async fn timeouts_fire_without_other_input() {
    let node = TestNode::start(&TestAuthority::generate(), "node");
    // Without a timer only the keepalive would wake the driver, and this would take 600 s.
    let run_timeouts = async {
        for _ in 0..600 {
            let (sender, receiver) = oneshot::channel();
            node.handle.apply_update(Box::new(|machine, now| {
                machine.timeout = Some(now + Duration::from_micros(200));
                machine.actions.push(Action::Effect(Box::new(|| sender.send(()).unwrap()) as _));
            }));
            receiver.await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(120), run_timeouts).await.unwrap();
}

#[tokio::test]
async fn frame_is_sent_before_a_job_of_the_same_step_runs() {
    let (parent, mut child, _) = start_linked_nodes(&TestAuthority::generate()).await;
    let (sender, receiver) = std::sync::mpsc::channel();
    parent.execute_actions([
        Action::RunJob(create_job(move || receiver.recv().unwrap(), |_, _, ()| {})),
        Action::SendOutbound { peer: PEER, frame: "frame".into() },
    ]);
    assert_next_event!(child, Event::InboundFrame { .. });
    sender.send(()).unwrap();
}

/// Returns a job of 5 ms, and a receiver for the name of the thread that ran it.
fn create_slow_job() -> (Action<ScriptedMachine>, oneshot::Receiver<String>) {
    let (sender, receiver) = oneshot::channel();
    let compute = || {
        std::thread::sleep(Duration::from_millis(5));
        std::thread::current().name().unwrap().to_owned()
    };
    (Action::RunJob(create_job(compute, |_, _, name| drop(sender.send(name)))), receiver)
}

#[tokio::test]
async fn first_job_runs_inline_and_a_backlog_moves_to_workers() {
    let node = TestNode::start(&TestAuthority::generate(), "node");
    let (jobs, receivers): (Vec<_>, Vec<_>) = (0..3).map(|_| create_slow_job()).unzip();
    node.execute_actions(jobs);
    let thread_names = futures::future::try_join_all(receivers).await.unwrap();
    assert_eq!(thread_names, ["io", "worker", "worker"]);
}

#[tokio::test]
async fn backlog_of_one_node_leaves_another_its_turn_on_a_shared_worker() {
    let (authority, workers) = (TestAuthority::generate(), WorkerPool::new(1).unwrap());
    let [busy, quiet] = ["busy", "quiet"]
        .map(|name| TestNode::start_with_workers(&authority, name, 0, workers.clone()));
    let (jobs, mut backlog): (Vec<_>, Vec<_>) = (0..2000).map(|_| create_slow_job()).unzip();
    busy.execute_actions(jobs);
    assert_eq!(backlog.remove(10).await.unwrap(), "worker");
    let (jobs, receivers): (Vec<_>, Vec<_>) = (0..3).map(|_| create_slow_job()).unzip();
    quiet.execute_actions(jobs);
    assert_eq!(futures::future::try_join_all(receivers).await.unwrap()[2], "worker");
    assert!(backlog[1900].try_recv().is_err(), "the quiet node waited for the whole backlog");
}

#[tokio::test]
async fn node_whose_workers_hang_falls_silent_until_they_resume() {
    let (mut parent, mut child, link) = start_linked_nodes(&TestAuthority::generate()).await;
    let (resume_sender, resume_receiver) = std::sync::mpsc::channel();
    let hang = create_job(move || resume_receiver.recv().unwrap(), |_, _, ()| {});
    let (slow_job, _thread_name) = create_slow_job();
    child.execute_actions([slow_job, Action::RunJob(hang)]);
    // The child echoes frames, as it would answer heartbeats.
    let echo_frames = async {
        loop {
            parent.execute_actions([Action::SendOutbound { peer: PEER, frame: "query".into() }]);
            child.execute_actions([Action::SendInbound { link, frame: "reply".into() }]);
            if let Event::OutboundClosed { .. } = parent.receive_event().await {
                return;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), echo_frames).await.unwrap();
    resume_sender.send(()).unwrap();
    while !matches!(child.receive_event().await, Event::InboundOpened { .. }) {}
}

#[tokio::test]
async fn busy_node_sends_its_notice_and_stops_at_the_drain_limit() {
    let (mut parent, child, link) = start_linked_nodes(&TestAuthority::generate()).await;
    child.handle.apply_update(Box::new(move |machine, _| {
        machine.is_idle = false;
        machine.shutdown_actions.push(Action::SendInbound { link, frame: "notice".into() });
    }));
    let start = Instant::now();
    child.handle.shut_down().await;
    assert!(start.elapsed() >= MAX_DRAIN_DURATION);
    assert!(child.handle.collect_metrics().await.is_none());
    assert_next_event!(parent, Event::OutboundFrame { frame, .. } if frame == "notice");
    assert_next_event!(parent, Event::OutboundClosed { .. });
}

async fn fetch_path(address: SocketAddr, path: &str) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn monitor_reports_health_readiness_and_metrics() {
    let node = TestNode::start(&TestAuthority::generate(), "ops-1");
    let monitor = Arc::new(Monitor { nodes: vec![node.handle.clone()], dependencies: Vec::new() });
    let address = monitor.start_server(([127, 0, 0, 1], 0).into()).await.unwrap();
    assert!(fetch_path(address, "/health").await.contains("200 OK"));
    let response = fetch_path(address, "/ready").await;
    assert!(response.contains(" 503 ") && response.ends_with("not ready: ops-1\n"), "{response}");
    node.handle.call_machine(|machine, _| machine.is_ready = true).await.unwrap();
    assert!(fetch_path(address, "/ready").await.contains("200 OK"));

    let response = fetch_path(address, "/metrics").await;
    for expected in [
        "\nnestsig_example_total{node=\"ops-1\"} 3\n",
        "\nnestsig_process_cpu_seconds_total ",
        "\nnestsig_process_resident_memory_bytes ",
    ] {
        assert!(response.contains(expected), "{response}");
    }
}

#[tokio::test]
async fn timeline_has_the_frames_that_arrive_while_it_is_requested() {
    let (parent, child, _) = start_linked_nodes(&TestAuthority::generate()).await;
    let monitor = Arc::new(Monitor { nodes: vec![child.handle.clone()], dependencies: Vec::new() });
    let address = monitor.start_server(([127, 0, 0, 1], 0).into()).await.unwrap();
    let request = tokio::spawn(fetch_path(address, "/timeline"));
    while !request.is_finished() {
        parent.execute_actions([Action::SendOutbound { peer: PEER, frame: "frame".into() }]);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let response = request.await.unwrap();
    let events: Vec<serde_json::Value> =
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    let event = events.iter().find(|event| event["name"] == "receive").unwrap();
    assert_eq!((&event["tid"], &event["args"]["peer"]), (&"child".into(), &"parent".into()));
}

#[tokio::test]
async fn background_job_has_the_idle_policy_and_its_result_needs_no_other_input() {
    let node = TestNode::start(&TestAuthority::generate(), "node");
    // On a saturated machine a job may be overdue before the background thread gets a core.
    for _ in 0..600 {
        let (sender, receiver) = oneshot::channel();
        let compute = || {
            let is_background = std::thread::current().name() == Some("background");
            is_background.then(|| thread_priority::thread_schedule_policy().unwrap())
        };
        let job = create_job(compute, |_, _, policy| sender.send(policy).unwrap());
        node.execute_actions([Action::RunBackgroundJob(job)]);
        if let Some(policy) = receiver.await.unwrap() {
            return assert_eq!(
                policy,
                ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle)
            );
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("none of 600 jobs ran on a background thread");
}

#[tokio::test]
async fn background_job_runs_although_the_background_thread_is_stalled() {
    let node = TestNode::start(&TestAuthority::generate(), "node");
    let (resume_sender, resume_receiver) = std::sync::mpsc::channel();
    let (sender, receiver) = oneshot::channel();
    let stall = move || {
        if std::thread::current().name() == Some("background") {
            resume_receiver.recv().unwrap()
        }
    };
    let jobs =
        [create_job(stall, |_, _, ()| {}), create_job(|| {}, |_, _, ()| sender.send(()).unwrap())];
    node.execute_actions(jobs.map(Action::RunBackgroundJob));
    tokio::time::timeout(Duration::from_secs(60), receiver).await.unwrap().unwrap();
    let _ = resume_sender.send(());
}
