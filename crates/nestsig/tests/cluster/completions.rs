//! `nestsig completions`.

use crate::workspace::Workspace;

#[test]
fn bash_completes_commands_and_options() {
    let workspace = Workspace::new();
    for (words, expected) in
        [("en", "enroll"), ("store ba", "backup"), ("dev up --top", "--topology")]
    {
        let script = format!(
            r#"nestsig completions bash > completions
            bash -c '. ./completions
                COMP_WORDS=(nestsig "$@") COMP_CWORD=$#
                _nestsig nestsig "${{COMP_WORDS[-1]}}" "${{COMP_WORDS[-2]}}"
                echo "${{COMPREPLY[@]}}"' bash {words}"#
        );
        assert_eq!(workspace.run_script(".", &script).unwrap().trim(), expected);
    }
}

#[test]
fn other_shells_get_a_script_with_nested_options() {
    let workspace = Workspace::new();
    for shell in ["zsh", "fish", "elvish", "powershell"] {
        let script = workspace.run_script(".", &format!("nestsig completions {shell}")).unwrap();
        assert!(script.contains("signer-replicas"), "{shell}");
    }
}
