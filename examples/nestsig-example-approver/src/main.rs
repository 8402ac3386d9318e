//! Runs the example approver.

use clap::Parser;
use nestsig_example_approver::{Arguments, bind_server};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let (address, server) = bind_server(Arguments::parse())?;
    println!("listening on {address}");
    Ok(server.await?)
}
