//! Process-wide settings, tested in a child process.

use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output};

use nestsig_runtime::process::{build_runtime, disable_core_dumps, initialize_process};
use nix::sys::resource::{Resource, setrlimit};
use nix::unistd::{Uid, setuid};

const CHILD_VARIABLE: &str = "NESTSIG_TEST_CHILD";

/// Runs `body` in a child process, and returns its output in the parent.
fn run_in_child(test_name: &str, body: impl FnOnce()) -> Option<Output> {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        body();
        return None;
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    Some(command.args(["--nocapture", test_name]).env(CHILD_VARIABLE, "1").output().unwrap())
}

/// Tests are built with `panic = "unwind"`, like an install from a package.
#[test]
fn panic_in_any_thread_aborts_the_process() {
    let Some(output) = run_in_child("panic_in_any_thread_aborts_the_process", || {
        disable_core_dumps().unwrap();
        initialize_process().unwrap();
        let _ = std::thread::spawn(|| panic!("planted panic")).join();
    }) else {
        return;
    };
    assert_eq!(output.status.signal(), Some(nix::libc::SIGABRT), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("planted panic"), "{output:?}");
}

#[test]
fn blocking_calls_finish_at_the_thread_limit() {
    let Some(output) = run_in_child("blocking_calls_finish_at_the_thread_limit", || {
        let builder = &mut tokio::runtime::Builder::new_current_thread();
        let runtime = build_runtime(builder).unwrap();
        // The limit does not apply to root.
        if Uid::effective().is_root() {
            setuid(Uid::from_raw(65534)).unwrap();
        }
        setrlimit(Resource::RLIMIT_NPROC, 1, 1).unwrap();
        let calls = Vec::from_iter((1..=8).map(|number| runtime.spawn_blocking(move || number)));
        let numbers = runtime.block_on(futures::future::try_join_all(calls)).unwrap();
        println!("sum {}, {}", numbers.iter().sum::<u32>(), build_runtime(builder).unwrap_err());
    }) else {
        return;
    };
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("sum 36, cannot start the threads"), "{output:?}");
}
