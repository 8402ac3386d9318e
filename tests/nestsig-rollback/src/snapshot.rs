//! Copies this process as restoring a virtual machine snapshot would.
//!
//! The copy keeps all memory, including secret nonces, random state and TLS sessions. `fork` would
//! leave it sharing kernel objects with the original, so each is replaced by a new one.
#![allow(unsafe_code, reason = "fork and descriptor replacement")]

use std::fs;
use std::io::Read;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::signal::Signal;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

/// The kernel objects that the copy cannot share with the original.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ObjectKind {
    WitnessLink,
    ParentLink,
    Listener,
    Epoll,
    EventCounter,
    Timer,
}

type Descriptor = (RawFd, ObjectKind);

/// Forks, and returns in both processes. It must run on the only thread that does any work.
///
/// The original prints the copy's listening address and the number of bytes from the witness that
/// it has not yet read. The copy connects to `restore_address` and waits for one byte. It then
/// continues with that connection as its link to `witness_address`, and with its other links closed.
pub(crate) fn fork_process(witness_address: SocketAddr, restore_address: SocketAddr) -> Result<()> {
    let descriptors = list_descriptors(witness_address)?;
    let witness_socket = duplicate_socket(find_descriptor(&descriptors, ObjectKind::WitnessLink)?)?;
    let unread_byte_count = witness_socket.peek(&mut vec![0; 1 << 16]).unwrap_or(0);
    drop(witness_socket);
    let registrations = read_epoll_registrations(&descriptors)?;
    let listener = TcpListener::bind("127.0.0.1:0")?;

    // SAFETY: the main thread only reads standard input, whose lock the copy never takes, and the
    // C library makes its allocator usable after a fork.
    if unsafe { nix::unistd::fork() }?.is_parent() {
        println!("{} {unread_byte_count}", listener.local_addr()?);
        return Ok(());
    }
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    let mut witness_link = TcpStream::connect(restore_address)?;
    let epoll = Epoll::new(EpollCreateFlags::empty())?;
    for (descriptor, kind) in descriptors {
        let replacement: OwnedFd = match kind {
            ObjectKind::WitnessLink => witness_link.try_clone()?.into(),
            ObjectKind::ParentLink => UnixStream::pair()?.0.into(),
            ObjectKind::Listener => listener.try_clone()?.into(),
            ObjectKind::Epoll => epoll.0.try_clone()?,
            // Both start signalled, in case the original had a wake-up pending.
            ObjectKind::EventCounter => {
                EventFd::from_value_and_flags(1, EfdFlags::EFD_NONBLOCK)?.into()
            }
            ObjectKind::Timer => create_expired_timer()?,
        };
        // SAFETY: `descriptor` stays open, and its owner finds an object of the same kind there.
        Errno::result(unsafe { nix::libc::dup2(replacement.as_raw_fd(), descriptor) })?;
    }
    for (descriptor, event) in registrations {
        epoll.add(borrow_descriptor(descriptor), event)?;
    }
    witness_link.read_exact(&mut [0])?;
    witness_link.set_nonblocking(true)?;
    Ok(listener.set_nonblocking(true)?)
}

fn borrow_descriptor(descriptor: RawFd) -> BorrowedFd<'static> {
    // SAFETY: the descriptor was just listed, and only the current thread could close it.
    unsafe { BorrowedFd::borrow_raw(descriptor) }
}

fn duplicate_socket(descriptor: RawFd) -> Result<TcpStream> {
    Ok(borrow_descriptor(descriptor).try_clone_to_owned()?.into())
}

fn list_descriptors(witness_address: SocketAddr) -> Result<Vec<Descriptor>> {
    let mut descriptors = Vec::new();
    for entry in fs::read_dir("/proc/self/fd")?.collect::<Result<Vec<_>, _>>()? {
        let descriptor = entry.file_name().to_string_lossy().parse()?;
        let kind = match &*fs::read_link(entry.path())?.to_string_lossy() {
            "anon_inode:[eventpoll]" => ObjectKind::Epoll,
            "anon_inode:[eventfd]" => ObjectKind::EventCounter,
            "anon_inode:[timerfd]" => ObjectKind::Timer,
            name if name.starts_with("socket:") => {
                let socket = duplicate_socket(descriptor)?;
                match (socket.local_addr(), socket.peer_addr()) {
                    // Tokio's Unix socket pair for signals, which this process does not use.
                    (Err(_), _) => continue,
                    (_, Ok(address)) if address == witness_address => ObjectKind::WitnessLink,
                    (_, Ok(_)) => ObjectKind::ParentLink,
                    (_, Err(_)) => ObjectKind::Listener,
                }
            }
            _ => continue,
        };
        descriptors.push((descriptor, kind));
    }
    Ok(descriptors)
}

fn find_descriptor(descriptors: &[Descriptor], expected: ObjectKind) -> Result<RawFd> {
    let found = descriptors.iter().find(|(_, kind)| *kind == expected);
    Ok(found.with_context(|| format!("no {expected:?} descriptor is open"))?.0)
}

/// Parses the `tfd` lines that proc_pid_fdinfo(5) describes.
fn read_epoll_registrations(descriptors: &[Descriptor]) -> Result<Vec<(RawFd, EpollEvent)>> {
    let path = format!("/proc/self/fdinfo/{}", find_descriptor(descriptors, ObjectKind::Epoll)?);
    let mut registrations = Vec::new();
    for line in fs::read_to_string(path)?.lines() {
        let words: Vec<_> = line.split_whitespace().collect();
        if let ["tfd:", descriptor, "events:", events, "data:", data, ..] = words[..] {
            let flags =
                EpollFlags::from_bits_retain(u32::from_str_radix(events, 16)?.cast_signed());
            registrations.push((
                descriptor.parse()?,
                EpollEvent::new(flags, u64::from_str_radix(data, 16)?),
            ));
        }
    }
    Ok(registrations)
}

fn create_expired_timer() -> Result<OwnedFd> {
    let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_NONBLOCK)?;
    timer.set(Expiration::OneShot(Duration::from_nanos(1).into()), TimerSetTimeFlags::empty())?;
    Ok(timer.into())
}
