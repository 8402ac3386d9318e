//! Process-wide settings, tested in a child process.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use nestsig_runtime::process::{disable_core_dumps, initialize_process};

const CHILD_VARIABLE: &str = "NESTSIG_TEST_PANIC";

/// Tests are built with `panic = "unwind"`, like an install from a package.
#[test]
fn panic_in_any_thread_aborts_the_process() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        disable_core_dumps().unwrap();
        initialize_process().unwrap();
        let _ = std::thread::spawn(|| panic!("planted panic")).join();
        return;
    }
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--nocapture", "panic_in_any_thread_aborts_the_process"])
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    assert_eq!(output.status.signal(), Some(nix::libc::SIGABRT), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("planted panic"), "{output:?}");
}
