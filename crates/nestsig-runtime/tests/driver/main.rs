//! The driver over loopback sockets.
#![cfg(test)]

mod fixture;
mod lifecycle;
mod links;
mod process;
