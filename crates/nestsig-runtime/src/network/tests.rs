//! Links that are lent to workers. The test runs the workers' tasks at moments of its choice.

use std::future::poll_fn;

use nestsig_tls::testing::TestAuthority;

use super::*;

const PEER: PeerId = PeerId(0);

/// A parent and its child.
struct Pair([Network; 2]);

impl Pair {
    async fn open_link() -> Self {
        let authority = TestAuthority::generate();
        let [parent, child] = ["parent", "child"].map(|name| authority.issue_credentials(name));
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &child).unwrap();
        let address = listener.get_local_address().to_string();
        let policy =
            AccessPolicy { inbound_names: ["parent".into()].into(), ..AccessPolicy::default() };
        let mut pair = Self([
            Network::new(parent, None, AccessPolicy::default()),
            Network::new(child, Some(listener), policy),
        ]);
        pair.0[0].add_peer(PEER, "child".into(), address.into());
        pair.wait_until_open().await;
        pair
    }

    async fn receive_event(&mut self) -> Event {
        poll_fn(|context| {
            let event = self.0.iter_mut().find_map(|network| {
                let _ = network.poll_events(context);
                network.pop_event()
            });
            event.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    async fn wait_until_open(&mut self) {
        while !matches!(self.receive_event().await, Event::OutboundOpened { .. }) {}
    }

    async fn receive_frame(&mut self) -> Bytes {
        loop {
            if let Event::InboundFrame { frame, .. } = self.receive_event().await {
                return frame;
            }
        }
    }

    /// Returns a large frame, and the task that writes it.
    fn lend_link(&mut self) -> (Bytes, impl FnOnce() + Send + use<>) {
        let frame = Bytes::from(vec![1; 8 * BYTES_PER_WRITER]);
        self.0[0].send_frame(PEER.into(), frame.clone());
        (frame, self.0[0].take_write_tasks().pop().unwrap())
    }

    fn send_text(&mut self, text: &'static str) {
        self.0[0].send_frame(PEER.into(), Bytes::from(text));
        self.0[0].poll_scheduled_links();
    }
}

#[tokio::test]
async fn frame_sent_while_its_link_is_lent_follows_the_earlier_ones() {
    let mut pair = Pair::open_link().await;
    let (expected, task) = pair.lend_link();
    pair.send_text("later");
    std::thread::spawn(task).join().unwrap();
    assert!(pair.receive_frame().await == expected);
    assert_eq!(pair.receive_frame().await, "later");
}

#[tokio::test]
async fn returned_link_does_not_replace_a_newer_one() {
    let mut pair = Pair::open_link().await;
    let (_, task) = pair.lend_link();
    pair.0[0].reject_link(PEER.into(), "test".into());
    pair.wait_until_open().await;
    pair.0[0].send_frame(PEER.into(), Bytes::from("first"));
    assert_eq!(pair.receive_frame().await, "first");
    task();
    let _ = pair.0[0].poll_events(&mut Context::from_waker(std::task::Waker::noop()));
    pair.send_text("second");
    // The child may also have received the large frame on the old link.
    let link = loop {
        match pair.receive_event().await {
            Event::InboundFrame { link, frame } if frame == "second" => break link,
            Event::OutboundClosed { .. } => panic!("expected the new link to stay open"),
            _ => {}
        }
    };
    assert_eq!(link, LinkId(2));
}
