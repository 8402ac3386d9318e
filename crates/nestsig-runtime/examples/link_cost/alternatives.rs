//! The workload on tonic, and with a bare length prefix on TLS and on TCP.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use futures::{FutureExt, SinkExt, StreamExt};
use nestsig_proto::v1::Frame;
use nestsig_proto::v1::link_client::LinkClient;
use nestsig_proto::v1::link_server::{Link, LinkServer};
use nestsig_tls::{Listener, Target, connect, create_channel, create_endpoint};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use tokio_util::sync::CancellationToken;
use tonic::transport::Server;
use tonic::{Request, Response, Status, Streaming};

use crate::{CHILD_COUNT, Meter, Workload};

const FREE_PORT: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0));
const WINDOW_BYTES: u32 = 8 << 20;
const MAX_DATA_FRAME_BYTES: u32 = 512 << 10;

/// Runs each child on its own thread, and returns the addresses that they report.
async fn start_children<F: Future<Output = ()> + Send + 'static>(
    workload: &Workload,
    run_child: impl Fn(Workload, oneshot::Sender<SocketAddr>) -> F,
) -> Vec<String> {
    let mut addresses = Vec::new();
    for _ in 0..CHILD_COUNT {
        let (sender, receiver) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let task = runtime.spawn(run_child(workload.clone(), sender));
        std::thread::spawn(move || runtime.block_on(task));
        addresses.push(receiver.await.unwrap().to_string());
    }
    addresses
}

#[tonic::async_trait]
impl Link for Workload {
    type OpenStream = futures::stream::BoxStream<'static, Result<Frame, Status>>;

    async fn open(
        &self,
        request: Request<Streaming<Frame>>,
    ) -> Result<Response<Self::OpenStream>, Status> {
        let reply = Frame { records: self.reply.clone() };
        Ok(Response::new(
            request.into_inner().map(move |frame| frame.map(|_| reply.clone())).boxed(),
        ))
    }
}

pub(crate) async fn measure_tonic(workload: Workload) -> String {
    let shutdown = CancellationToken::new();
    let addresses = start_children(&workload, |workload, address_sender| {
        shutdown.clone().run_until_cancelled_owned(serve_tonic(workload, address_sender)).map(drop)
    });
    let mut links = Vec::new();
    for address in addresses.await {
        let endpoint = create_endpoint().max_frame_size(MAX_DATA_FRAME_BYTES);
        let channel = create_channel(&workload.credentials, Target::for_host(&address), endpoint);
        let (sender, receiver) = mpsc::unbounded_channel();
        let replies = LinkClient::new(channel).open(UnboundedReceiverStream::new(receiver)).await;
        links.push((sender, replies.unwrap().into_inner()));
    }
    let mut meter = Meter::default();
    loop {
        for (requests, _) in &links {
            requests.send(Frame { records: workload.request.clone() }).unwrap();
        }
        for (_, replies) in &mut links {
            replies.message().await.unwrap().unwrap();
        }
        if let Some(result) = meter.finish_round() {
            shutdown.cancel();
            return result;
        }
    }
}

async fn serve_tonic(workload: Workload, address_sender: oneshot::Sender<SocketAddr>) {
    let listener = Listener::bind(FREE_PORT, &workload.credentials).unwrap();
    address_sender.send(listener.get_local_address()).unwrap();
    let server = Server::builder()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(MAX_DATA_FRAME_BYTES);
    server.serve_with_incoming(LinkServer::new(workload), listener.into_stream()).await.unwrap();
}

pub(crate) async fn measure_tls(workload: Workload) -> String {
    let addresses = start_children(&workload, |workload, address_sender| async move {
        let mut listener = Listener::bind(FREE_PORT, &workload.credentials).unwrap();
        address_sender.send(listener.get_local_address()).unwrap();
        answer_requests(listener.accept().await.stream, workload).await;
    });
    let mut streams = Vec::new();
    for address in addresses.await {
        streams.push(connect(&workload.credentials, &Target::for_host(&address)).await.unwrap());
    }
    send_requests(streams, workload).await
}

pub(crate) async fn measure_tcp(workload: Workload) -> String {
    let addresses = start_children(&workload, |workload, address_sender| async move {
        let listener = TcpListener::bind(FREE_PORT).await.unwrap();
        address_sender.send(listener.local_addr().unwrap()).unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        stream.set_nodelay(true).unwrap();
        answer_requests(stream, workload).await;
    });
    let mut streams = Vec::new();
    for address in addresses.await {
        let stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        streams.push(stream);
    }
    send_requests(streams, workload).await
}

fn add_framing<S: AsyncRead + AsyncWrite>(stream: S) -> Framed<S, LengthDelimitedCodec> {
    Framed::with_capacity(stream, LengthDelimitedCodec::new(), 64 << 10)
}

async fn answer_requests(stream: impl AsyncRead + AsyncWrite + Unpin, workload: Workload) {
    let mut link = add_framing(stream);
    while link.next().await.is_some_and(|request| request.is_ok()) {
        link.send(workload.reply.clone()).await.unwrap();
    }
}

async fn send_requests(
    streams: Vec<impl AsyncRead + AsyncWrite + Unpin>,
    workload: Workload,
) -> String {
    let mut links: Vec<_> = streams.into_iter().map(add_framing).collect();
    let mut meter = Meter::default();
    loop {
        for link in &mut links {
            link.send(workload.request.clone()).await.unwrap();
        }
        for link in &mut links {
            link.next().await.unwrap().unwrap();
        }
        if let Some(result) = meter.finish_round() {
            return result;
        }
    }
}
