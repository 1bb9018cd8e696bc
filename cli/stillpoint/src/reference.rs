//! Writes the manual's lists of commands and settings from their definitions.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Arg, Command};

use crate::daemon::settings::DAEMONS;

/// What comes before this line in a page is prose, and is kept.
const MARKER: &str = "<!-- The rest is written by `cargo run -- reference docs`. -->\n";
/// The second exists only in some builds.
const FOR_LABS: [&str; 2] = ["witness_dir", "step_socket"];

pub fn write(cli: &Command, docs: &Path) -> Result<()> {
    for (path, page) in pages(cli, docs)? {
        fs::write(&path, page).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

fn pages(cli: &Command, docs: &Path) -> Result<[(PathBuf, String); 2]> {
    let page = |name: &str, list: String| {
        let path = docs.join(name);
        let old =
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let (prose, _) = old.split_once(MARKER).context(format!("{name} has lost its marker"))?;
        anyhow::Ok((path, format!("{prose}{MARKER}{list}")))
    };
    Ok([page("cli.md", commands(cli))?, page("settings.md", settings(cli))?])
}

fn commands(cli: &Command) -> String {
    let (groups, others): (Vec<_>, Vec<_>) = verbs(cli).partition(|it| it.has_subcommands());
    let group = |it: &Command| format!("\n## {}\n\n{}", it.get_name(), entries("", it));
    let groups: String = groups.into_iter().map(group).collect();
    let others: String = others.into_iter().map(|it| entries("", it)).collect();
    format!("{groups}\n## Other commands\n\n{others}")
}

fn verbs(command: &Command) -> impl Iterator<Item = &Command> {
    command.get_subcommands().filter(|it| !it.is_hide_set())
}

/// The list's items for a command and for all that are under it.
fn entries(parents: &str, command: &Command) -> String {
    let name = format!("{parents}{}", command.get_name());
    let shown = command.get_arguments().filter(|it| !it.is_hide_set());
    let shown = shown.filter(|_| !DAEMONS.contains(&name.as_str()));
    let (mut needed, optional): (Vec<_>, Vec<_>) =
        shown.partition(|it| it.is_positional() || it.is_required_set());
    needed.sort_by_key(|it| it.is_last_set());
    let needed: String = needed.into_iter().map(|it| format!(" {}", usage(it))).collect();
    let about = command.get_about().unwrap_or_default();
    let mut text = format!("- **`{name}{needed}`**: {about}.\n");
    if !optional.is_empty() {
        let flags: Vec<_> = optional.into_iter().map(usage).collect();
        text += &format!("  `{}`\n", flags.join("` `"));
    }
    text.extend(verbs(command).map(|verb| entries(&format!("{name} "), verb)));
    text
}

fn usage(arg: &Arg) -> String {
    let value = arg.get_value_names().unwrap_or_default().join(" ");
    match arg.get_long() {
        Some(long) if arg.get_action().takes_values() => format!("--{long}={value}"),
        Some(long) => format!("--{long}"),
        None => {
            let dashes = if arg.is_last_set() { "-- " } else { "" };
            let is_list = arg.get_num_args().is_some_and(|count| count.max_values() > 1);
            let value = format!("{dashes}{value}{}", if is_list { "..." } else { "" });
            if arg.is_required_set() { value } else { format!("[{value}]") }
        }
    }
}

fn settings(cli: &Command) -> String {
    let [controller, host, member] = DAEMONS.map(|name| {
        let flags = cli.find_subcommand(name).into_iter().flat_map(keys);
        flags.map(setting).collect::<Vec<_>>()
    });
    let (both, controller): (Vec<_>, Vec<_>) =
        controller.into_iter().partition(|it| host.contains(it));
    let host = host.into_iter().filter(|it| !both.contains(it)).collect();
    [
        ("Controllers and hosts", both),
        ("Controllers", controller),
        ("Hosts", host),
        ("Members of etcd", member),
    ]
    .map(|(title, items)| format!("\n## {title}\n\n{}", items.concat()))
    .concat()
}

fn keys(daemon: &Command) -> impl Iterator<Item = &Arg> {
    let shown = daemon.get_arguments().filter(|it| !it.is_hide_set());
    shown.filter(|it| it.get_action().takes_values() && !FOR_LABS.contains(&it.get_id().as_str()))
}

fn setting(flag: &Arg) -> String {
    let help = flag.get_help().unwrap_or_default().to_string();
    let described = help.strip_suffix(']').and_then(|it| it.split_once(" [default: "));
    let default = match (described, flag.get_default_values()) {
        (Some((_, default)), _) => format!(" (default: {default})"),
        (None, [default]) => format!(" (default: `{}`)", default.display()),
        _ if flag.is_required_set() => " (required)".into(),
        _ => String::new(),
    };
    let help = described.map_or(help.as_str(), |(help, _)| help);
    let mut text = format!("- **`{}`**{default}: {help}.\n", flag.get_id());
    for value in flag.get_possible_values() {
        let name = format!("`{}`", value.get_name());
        if !help.contains(&name) {
            let meaning = value.get_help().map(|it| format!(": {it}.")).unwrap_or_default();
            text += &format!("  - {name}{meaning}\n");
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;
    use crate::Cli;

    #[test]
    fn the_manual_lists_the_present_commands_and_settings() {
        let docs = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs");
        for (path, page) in pages(&Cli::command(), &docs).unwrap() {
            let is_current = fs::read_to_string(&path).unwrap() == page;
            assert!(is_current, "{} is stale; run: cargo run -- reference docs", path.display());
        }
    }

    #[test]
    fn each_setting_has_the_variable_that_the_manual_promises() {
        let cli = Cli::command();
        for name in ["controller", "host"] {
            for flag in keys(cli.find_subcommand(name).unwrap()) {
                let variable = format!("STILLPOINT_{}", flag.get_id()).to_uppercase();
                assert_eq!(flag.get_env(), Some(variable.as_ref()));
            }
        }
    }
}
