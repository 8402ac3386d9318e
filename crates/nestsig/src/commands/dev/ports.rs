//! Loopback ports that stay available to a process while it is down.
//!
//! A port from `bind(0)` does not: the kernel gives it to the next outgoing connection. These ports
//! lie below the usual ephemeral range, and concurrent `dev up` commands claim them in blocks. A
//! claim is a UDP socket on the block's first port, which the kernel releases when `dev up` ends.

use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;

use anyhow::{Result, ensure};
use tokio::net::TcpSocket;

const FIRST_PORT: u16 = 10_240;
const BLOCK_SIZE: u16 = 32;
const BLOCK_COUNT: u16 = (32_768 - FIRST_PORT) / BLOCK_SIZE;

/// Holds its ports until it is dropped.
pub(super) struct PortAllocator {
    next_block: u16,
    visited_block_count: u16,
    claimed_ports: Range<u16>,
    first_ephemeral_port: u16,
    claims: Vec<UdpSocket>,
    reservations: Vec<TcpSocket>,
}

impl PortAllocator {
    /// Starts the search at the block of `preferred_port`. A value outside the range wraps into it.
    pub(super) fn new(preferred_port: u16) -> Self {
        let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
        let first_ephemeral_port =
            range.ok().and_then(|range| range.split_whitespace().next()?.parse().ok());
        Self {
            next_block: preferred_port.wrapping_sub(FIRST_PORT) / BLOCK_SIZE % BLOCK_COUNT,
            visited_block_count: 0,
            claimed_ports: 0..0,
            first_ephemeral_port: first_ephemeral_port.unwrap_or(0),
            claims: Vec::new(),
            reservations: Vec::new(),
        }
    }

    pub(super) fn allocate_port(&mut self) -> Result<u16> {
        loop {
            let Some(port) = self.claimed_ports.next() else {
                self.claim_next_block()?;
                continue;
            };
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            if socket.bind((Ipv4Addr::LOCALHOST, port).into()).is_err() {
                continue;
            }
            // Where the ephemeral range is wider than usual, a bound socket keeps outgoing
            // connections off the port. With `SO_REUSEADDR`, Linux still lets the node listen on it.
            if port >= self.first_ephemeral_port {
                self.reservations.push(socket);
            }
            return Ok(port);
        }
    }

    fn claim_next_block(&mut self) -> Result<()> {
        ensure!(
            self.visited_block_count < BLOCK_COUNT,
            "no free loopback port from {FIRST_PORT} to {}",
            FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE - 1
        );
        let first_port = FIRST_PORT + self.next_block * BLOCK_SIZE;
        self.next_block = (self.next_block + 1) % BLOCK_COUNT;
        self.visited_block_count += 1;
        if let Ok(claim) = UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)) {
            self.claims.push(claim);
            self.claimed_ports = first_port..first_port + BLOCK_SIZE;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn concurrent_allocators_return_disjoint_ports() {
        let mut allocators = [PortAllocator::new(32_767), PortAllocator::new(32_767)];
        let ports: HashSet<_> =
            (0..200).map(|index| allocators[index % 2].allocate_port().unwrap()).collect();
        assert_eq!(ports.len(), 200);
        assert!(ports.iter().all(|port| (FIRST_PORT..32_768).contains(port)));
    }

    #[test]
    fn node_can_listen_on_a_reserved_ephemeral_port() {
        let mut allocator = PortAllocator { first_ephemeral_port: 1024, ..PortAllocator::new(0) };
        let port = allocator.allocate_port().unwrap();
        assert_eq!(allocator.reservations.len(), 1);
        std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
    }
}
