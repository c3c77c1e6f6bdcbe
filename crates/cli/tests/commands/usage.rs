//! What every command has in common.

use std::process::{Command, Stdio};

use crate::support::{PROGRAM, tickproof};

#[test]
fn every_command_explains_itself_and_is_in_the_manual() {
    let dir = tempfile::tempdir().unwrap();
    let manual = include_str!("../../../../docs/commands.md");
    let help = tickproof(dir.path(), &["--help"]).succeeds().stdout();
    let listing =
        help.lines().skip_while(|line| *line != "Commands:").skip(1).take_while(|line| !line.is_empty());
    let commands: Vec<_> = listing.filter_map(|line| line.strip_prefix("  ")?.split(' ').next()).collect();
    assert!(commands.contains(&"publish"));
    for command in commands.into_iter().filter(|command| !["", "help"].contains(command)) {
        assert!(tickproof(dir.path(), &[command, "--help"]).succeeds().stdout().contains("Usage:"));
        assert!(manual.contains(&format!("`{command}")), "docs/commands.md lacks {command}");
    }
}

#[test]
fn a_missing_file_is_named() {
    let dir = tempfile::tempdir().unwrap();
    for args in [
        &["publish", "--to", "absent.toml", "-"][..],
        &["publish", "--dry-run", "absent.toml"],
        &["generate", "--to", "absent.toml"],
        &["exchange", "--config", "absent.toml"],
        &["relay", "--feed", "absent.toml", "--dir", "data", "--listen", "127.0.0.1:0"],
        &["watch", "--feed", "absent.toml", "SELECT * FROM trades WINDOW 1s"],
        &["verify", "--feed", "absent.toml", "recording"],
    ] {
        let output = Command::new(PROGRAM).current_dir(&dir).args(args).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(matches!(output.status.code(), Some(1 | 2)), "{args:?}: {message}");
        assert!(message.starts_with("error: ") && message.contains("absent.toml"), "{args:?}: {message}");
    }
}

#[test]
fn a_closed_pipe_ends_a_command_quietly() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let output =
        Command::new(PROGRAM).arg("generate").stdout(writer).stderr(Stdio::piped()).output().unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(0), vec![]));
}
