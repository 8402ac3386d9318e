//! Opening, using and losing links.

use std::time::Duration;

use bytes::Bytes;
use nestsig_proto::v1::Frame;
use nestsig_proto::v1::link_client::LinkClient;
use nestsig_proto::v1::link_server::{Link, LinkServer};
use nestsig_runtime::{AccessPolicy, MAX_QUEUED_BYTES};
use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{Credentials, Listener, Target, create_channel, create_endpoint};
use nestsig_wire::MAX_FRAME_BYTES;
use nestsig_wire::machine::{Action, Event, PeerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio_stream::StreamExt;
use tonic::{Code, Request, Response, Status, Streaming};

use crate::fixture::{PEER, TestNode, assert_next_event, start_linked_nodes};

#[tokio::test]
async fn frames_beyond_the_socket_buffers_arrive_in_order() {
    let (mut parent, mut child, link) = start_linked_nodes(&TestAuthority::generate()).await;
    let lengths = [1, 300, MAX_FRAME_BYTES, 70_000].repeat(4).into_iter();
    let frames: Vec<_> =
        lengths.zip(0..).map(|(length, byte)| Bytes::from(vec![byte; length])).collect();
    parent.execute_actions(
        frames.iter().cloned().map(|frame| Action::SendOutbound { peer: PEER, frame }),
    );
    child.execute_actions(frames.iter().cloned().map(|frame| Action::SendInbound { link, frame }));
    for expected in &frames {
        assert_next_event!(child, Event::InboundFrame { frame, .. } if frame == expected);
        assert_next_event!(parent, Event::OutboundFrame { frame, .. } if frame == expected);
    }
}

#[tokio::test]
async fn backlog_of_small_frames_does_not_reset_the_link() {
    const FRAME_COUNT: usize = 40_000;
    let (parent, mut child, _) = start_linked_nodes(&TestAuthority::generate()).await;
    // Earlier traffic makes the kernel enlarge the socket's receive buffer.
    for _ in 0..8 {
        let frame = vec![0; MAX_FRAME_BYTES].into();
        parent.execute_actions([Action::SendOutbound { peer: PEER, frame }]);
        assert_next_event!(child, Event::InboundFrame { .. });
    }
    let (resume_child, wait_for_resume) = std::sync::mpsc::channel::<()>();
    child.handle.apply_update(Box::new(move |_, _| wait_for_resume.recv().unwrap()));
    let send_frame = |_| Action::SendOutbound { peer: PEER, frame: "x".into() };
    parent.execute_actions((0..FRAME_COUNT).map(send_frame));
    // The second query runs in a later step than the one that writes the frames.
    parent.count_open_links().await;
    parent.count_open_links().await;
    resume_child.send(()).unwrap();
    for _ in 0..FRAME_COUNT {
        assert_next_event!(child, Event::InboundFrame { .. });
    }
}

#[tokio::test]
async fn every_link_is_served_beyond_the_dial_limit_and_the_task_budget() {
    let authority = TestAuthority::generate();
    let [mut parent, mut child] = ["parent", "child"].map(|name| TestNode::start(&authority, name));
    let (peers, address) = ((0..160).map(PeerId), child.get_address());
    parent.execute_actions(peers.clone().map(|peer| Action::Connect {
        peer,
        name: "child".into(),
        address: address.as_str().into(),
    }));
    let mut silent_links = Vec::new();
    for _ in peers.clone() {
        assert_next_event!(parent, Event::OutboundOpened { .. });
        silent_links.push(child.accept_link().await);
    }
    parent.execute_actions(
        peers.clone().map(|peer| Action::SendOutbound { peer, frame: "x".into() }),
    );
    for _ in peers {
        let event = child.receive_event().await;
        let Event::InboundFrame { link, .. } = event else { panic!("unexpected {event:?}") };
        silent_links.retain(|other| *other != link);
    }
    assert_eq!(silent_links, []);
}

/// Opens a link with tonic, sends one frame and keeps the request stream open.
async fn open_tonic_link(credentials: &Credentials, child: &TestNode) -> Streaming<Frame> {
    let target = Target::for_node("child", &child.get_address());
    let mut client = LinkClient::new(create_channel(credentials, target, create_endpoint()));
    let frames = tokio_stream::once(Frame { records: "request".into() });
    client.open(frames.chain(tokio_stream::pending())).await.unwrap().into_inner()
}

#[tokio::test]
async fn standard_grpc_client_receives_the_last_frame_and_the_close_reason() {
    let authority = TestAuthority::generate();
    let mut child = TestNode::start(&authority, "child");
    let mut replies = open_tonic_link(&authority.issue_credentials("parent"), &child).await;
    let link = child.accept_link().await;
    assert_next_event!(child, Event::InboundFrame { frame, .. } if frame == "request");
    child.execute_actions([
        Action::SendInbound { link, frame: "reply".into() },
        Action::CloseInbound { link, reason: "not enrolled".into() },
    ]);
    assert_eq!(replies.message().await.unwrap().unwrap().records, "reply");
    let status = replies.message().await.unwrap_err();
    assert_eq!((status.code(), status.message()), (Code::FailedPrecondition, "not enrolled"));
    assert_next_event!(child, Event::InboundClosed { .. });
}

#[tokio::test]
async fn node_prefers_the_stream_transport_and_sends_its_close_reason() {
    let authority = TestAuthority::generate();
    let mut child = TestNode::start(&authority, "child");
    let target =
        Target::for_node("child", &child.get_address()).with_protocols(&[b"nestsig-link/1"]);
    let mut stream =
        nestsig_tls::connect(&authority.issue_credentials("parent"), &target).await.unwrap();
    stream.write_all(b"\0\0\0\x07request").await.unwrap();
    let link = child.accept_link().await;
    assert_next_event!(child, Event::InboundFrame { frame, .. } if frame == "request");
    child.execute_actions([
        Action::SendInbound { link, frame: "reply".into() },
        Action::CloseInbound { link, reason: "why".into() },
    ]);
    let mut received = Vec::new();
    let _ = stream.read_to_end(&mut received).await;
    let expected = b"\0\0\0\x05reply\x03\0\0\x03why";
    assert!(received.ends_with(expected), "{received:?}");
}

struct EchoService;

#[tonic::async_trait]
impl Link for EchoService {
    type OpenStream = Streaming<Frame>;

    async fn open(
        &self,
        request: Request<Streaming<Frame>>,
    ) -> Result<Response<Streaming<Frame>>, Status> {
        Ok(Response::new(request.into_inner()))
    }
}

#[tokio::test]
async fn standard_grpc_server_can_be_a_child() {
    let authority = TestAuthority::generate();
    let credentials = authority.issue_credentials("child");
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &credentials).unwrap();
    let mut parent = TestNode::start(&authority, "parent");
    parent.dial_child(&listener.get_local_address().to_string());
    let server = tonic::transport::Server::builder();
    tokio::spawn(server.serve_with_incoming(LinkServer::new(EchoService), listener.into_stream()));
    assert_next_event!(parent, Event::OutboundOpened { .. });
    // Together they exceed the flow-control window.
    for byte in 0..6 {
        let expected = Bytes::from(vec![byte; MAX_FRAME_BYTES / 2]);
        parent.execute_actions([Action::SendOutbound { peer: PEER, frame: expected.clone() }]);
        assert_next_event!(parent, Event::OutboundFrame { frame, .. } if *frame == expected);
    }
}

#[tokio::test]
async fn unauthorized_name_never_reaches_the_machine() {
    let authority = TestAuthority::generate();
    let child = TestNode::start(&authority, "child");
    let mut replies = open_tonic_link(&authority.issue_credentials("sibling"), &child).await;
    let status = replies.message().await.unwrap_err();
    assert_eq!(status.code(), Code::PermissionDenied);
    assert!(status.message().contains("`sibling`"), "{status}");
    assert!(child.events.is_empty());
}

#[tokio::test]
async fn removing_a_name_closes_its_link() {
    let (mut parent, mut child, _) = start_linked_nodes(&TestAuthority::generate()).await;
    child.handle.set_access_policy(AccessPolicy::default()).await;
    assert_next_event!(child, Event::InboundClosed { .. });
    assert_next_event!(parent, Event::OutboundClosed { peer: PEER });
}

#[tokio::test]
async fn link_opens_only_with_the_pinned_key() {
    let authority = TestAuthority::generate();
    let credentials = authority.issue_credentials("child");
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &credentials).unwrap();
    let address = listener.get_local_address().to_string();
    let create_policy = |pin| AccessPolicy {
        outbound_pins: Some([(address.clone(), pin)].into()),
        ..AccessPolicy::default()
    };
    let mut parent = TestNode::start(&authority, "parent");
    let wrong_pin = parent.credentials.get_identity().pin;
    parent.handle.set_access_policy(create_policy(wrong_pin)).await;
    parent.dial_child(&address);
    // The second connection shows that the parent rejected the first.
    let mut connections = vec![listener.accept().await, listener.accept().await];
    assert!(parent.events.is_empty());

    tokio::spawn(async move {
        loop {
            connections.push(listener.accept().await);
        }
    });
    parent.handle.set_access_policy(create_policy(credentials.get_identity().pin)).await;
    assert_next_event!(parent, Event::OutboundOpened { .. });
    parent.handle.set_access_policy(create_policy(wrong_pin)).await;
    assert_eq!(parent.count_open_links().await, 0.0);
}

#[tokio::test]
async fn own_name_is_a_replica_on_the_stream_transport_and_the_owner_on_grpc() {
    let authority = TestAuthority::generate();
    let [mut dialer, mut acceptor] = [(); 2].map(|()| TestNode::start(&authority, "child"));
    let create_policy = |peer: Option<&TestNode>| AccessPolicy {
        owner: nestsig_runtime::OwnerIdentity::Name,
        outbound_pins: Some([].into()),
        replica_addresses: peer.map(TestNode::get_address).into_iter().collect(),
        ..AccessPolicy::default()
    };
    dialer.handle.set_access_policy(create_policy(Some(&acceptor))).await;
    acceptor.handle.set_access_policy(create_policy(Some(&dialer))).await;
    dialer.dial_child(&acceptor.get_address());
    assert_next_event!(dialer, Event::OutboundOpened { .. });
    assert_next_event!(acceptor, Event::InboundOpened { peer_name, .. } if &**peer_name == "child");

    let _replies = open_tonic_link(&dialer.credentials, &acceptor).await;
    acceptor.handle.set_access_policy(create_policy(None)).await;
    assert_next_event!(acceptor, Event::InboundClosed { .. });
    // The second end shows that a new link was refused too.
    assert_next_event!(dialer, Event::OutboundClosed { .. });
    assert_next_event!(dialer, Event::OutboundOpened { .. });
    assert_next_event!(dialer, Event::OutboundClosed { .. });
    assert!(acceptor.events.is_empty());
}

#[tokio::test]
async fn parent_reconnects_to_a_restarted_child() {
    // A bound socket that does not listen keeps other tests from taking the port.
    let reservation = TcpSocket::new_v4().unwrap();
    reservation.set_reuseaddr(true).unwrap();
    reservation.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = reservation.local_addr().unwrap();
    let authority = TestAuthority::generate();
    let mut parent = TestNode::start(&authority, "parent");
    parent.dial_child(&address.to_string());
    for _ in 0..2 {
        let mut child = TestNode::start_on_port(&authority, "child", address.port());
        assert_next_event!(parent, Event::OutboundOpened { peer: PEER });
        child.accept_link().await;
        child.handle.shut_down().await;
        assert_next_event!(parent, Event::OutboundClosed { peer: PEER });
    }
}

#[tokio::test]
async fn reset_dials_again_and_disconnect_is_silent() {
    let (mut parent, mut child, first_link) = start_linked_nodes(&TestAuthority::generate()).await;
    let create_reset = || Action::ResetOutbound { peer: PEER, reason: "test".into() };
    parent.execute_actions([create_reset()]);
    assert_next_event!(parent, Event::OutboundClosed { .. });
    assert_next_event!(parent, Event::OutboundOpened { .. });
    assert_next_event!(child, Event::InboundClosed { .. });
    assert_ne!(child.accept_link().await, first_link);

    parent.execute_actions([create_reset(), Action::Disconnect { peer: PEER }]);
    assert_next_event!(child, Event::InboundClosed { .. });
    parent.handle.shut_down().await;
    assert!(parent.events.is_empty());
}

#[tokio::test]
async fn keepalive_closes_a_silent_link_but_not_an_idle_one() {
    let authority = TestAuthority::generate();
    let (idle_parent, _idle_child, _) = start_linked_nodes(&authority).await;
    let (mut parent, child, _) = start_linked_nodes(&authority).await;
    let (resume_sender, resume_receiver) = std::sync::mpsc::channel();
    child.handle.apply_update(Box::new(move |_, _| resume_receiver.recv().unwrap()));
    assert_next_event!(parent, Event::OutboundClosed { .. });
    resume_sender.send(()).unwrap();
    assert_next_event!(parent, Event::OutboundOpened { .. });
    assert!(idle_parent.events.is_empty());
}

#[tokio::test]
async fn full_send_queue_resets_the_link() {
    let (mut parent, _child, _) = start_linked_nodes(&TestAuthority::generate()).await;
    let frames =
        vec![Bytes::from(vec![0; MAX_FRAME_BYTES]); MAX_QUEUED_BYTES / MAX_FRAME_BYTES + 1];
    parent.execute_actions(
        frames.into_iter().map(|frame| Action::SendOutbound { peer: PEER, frame }),
    );
    assert_next_event!(parent, Event::OutboundClosed { .. });
    assert_next_event!(parent, Event::OutboundOpened { .. });
}

/// With a backoff of up to 1 s, 30 dials would take over 20 s.
#[tokio::test]
async fn dialer_keeps_a_short_backoff_after_a_reset_and_while_the_link_is_needed() {
    for (reply, is_needed) in [("", false), ("no TLS record", true)] {
        let parent = TestNode::start(&TestAuthority::generate(), "parent");
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        parent.dial_child(&listener.local_addr().unwrap().to_string());
        let accept_dials = async {
            for _ in 0..30 {
                let (mut stream, _) = listener.accept().await.unwrap();
                assert!(stream.read(&mut [0; 8192]).await.unwrap() > 0);
                stream.write_all(reply.as_bytes()).await.unwrap();
                parent.execute_actions(is_needed.then_some(Action::Redial { peer: PEER }));
            }
        };
        tokio::time::timeout(Duration::from_secs(15), accept_dials).await.unwrap();
    }
}

#[tokio::test]
async fn connection_tells_whether_an_earlier_one_has_failed() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut parent = TestNode::start(&TestAuthority::generate(), "parent");
    parent.handle.apply_update(Box::new(|machine, _| machine.reports_connections = true));
    parent.dial_child(&socket.local_addr().unwrap().to_string());
    tokio::time::sleep(Duration::from_secs(1)).await;
    let listener = socket.listen(1).unwrap();
    assert_next_event!(parent, Event::OutboundConnected { peer: PEER, was_unreachable: true });
    drop(listener.accept().await);
    assert_next_event!(parent, Event::OutboundConnected { peer: PEER, was_unreachable: false });
}
