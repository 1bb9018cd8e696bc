//! Fence files that change, or that use the agents' rarer options.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use super::*;

async fn lab_that_cuts() -> Lab {
    Lab::with(|config| config.fence = Some(Fencing::PowerOff)).await
}

fn beside_the_file(lab: &Lab, name: &str) -> PathBuf {
    lab.fence_file().with_file_name(name)
}

fn edit(lab: &Lab, mode: u32, change: impl FnOnce(String) -> String) {
    let draft = beside_the_file(lab, "draft");
    fs::write(&draft, change(fs::read_to_string(lab.fence_file()).unwrap())).unwrap();
    fs::set_permissions(&draft, Permissions::from_mode(mode)).unwrap();
    fs::rename(draft, lab.fence_file()).unwrap();
}

/// Has each call to a switch run these shell `lines` first, in the file's folder.
async fn intercept(lab: &Lab, lines: &str, options: &str) {
    let front = beside_the_file(lab, "front");
    let script = format!(
        "#!/bin/sh\ncd \"${{0%/*}}\"\necho \"$*\" >>calls\n{lines}\nexec ./ipmitool \"$@\"\n"
    );
    fs::write(&front, script).unwrap();
    fs::set_permissions(&front, Permissions::from_mode(0o700)).unwrap();
    edit(lab, 0o600, |text| text.replace("/ipmitool\"", "/front\"") + options);
    eventually("the new file works", async || {
        let is_taken_up = beside_the_file(lab, "calls").exists();
        check(lab).await?;
        ensure!(is_taken_up);
        Ok(())
    })
    .await
}

async fn check(lab: &Lab) -> Result<Host, Problem> {
    lab.api.fence(A, FenceHost { check: true, ..FenceHost::default() }).await
}

fn is_broken(host: &Host) -> bool {
    host.problems.iter().any(|it| it.code == "switch_broken")
}

#[tokio::test]
async fn an_edit_between_the_check_and_the_cut_sends_no_off_to_another_machine() {
    let lab = lab_that_cuts().await;
    with_switches(&lab, async {
        let stall = "case \"$*\" in *host-0*) while [ -e stall ]; do sleep 0.05; done;; esac";
        intercept(&lab, stall, "").await;
        let [stall, calls] = ["stall", "calls"].map(|name| beside_the_file(&lab, name));
        let count = |text: &str| fs::read_to_string(&calls).unwrap().matches(text).count();
        fs::write(&stall, "").unwrap();
        let before = count("-U host-0");
        let meddle = async {
            eventually("the switch is being checked", async || { ensure!(count("-U host-0") >= before + 2); Ok(()) }).await;
            edit(&lab, 0o600, |text| text + "[switches.by_host.host-0]\nusername = 'host-1'\ncipher = 3\n[switches.by_host.host-2]\ncipher = 3\n");
            eventually("the edit is taken up", async || {
                lab.api.fence(C, FenceHost { check: true, ..FenceHost::default() }).await?;
                ensure!(count("-C 3") > 0); Ok(())
            })
            .await;
            fs::remove_file(&stall).unwrap();
        };
        let (cut, ()) = tokio::join!(lab.api.fence(A, FenceHost::default()), meddle);
        assert_eq!(Vec::from_iter(lab.cuts_by_agents().into_iter().map(|it| it.host)), [""; 0]);
        cut.expect_err("nothing was cut");
    })
    .await
}

#[tokio::test]
async fn a_file_that_cannot_be_used_allows_no_cut_and_shows_as_a_broken_switch() {
    let lab = lab_that_cuts().await;
    with_switches(&lab, async {
        edit(&lab, 0o644, |text| text.replace("power-off", "check"));
        until_host(&lab, A, is_broken).await;
        let refusal = refused(lab.api.fence(A, FenceHost::default()).await, Code::Failed);
        assert!(refusal.detail.contains("chmod 600"), "{refusal}");
        assert_eq!(lab.cuts_by_agents().len(), 0);
        edit(&lab, 0o600, |text| text);
        until_host(&lab, A, |host| !is_broken(host)).await;
    })
    .await
}

#[tokio::test]
async fn a_switch_that_is_taken_out_of_the_file_is_no_longer_broken() {
    let lab = lab_that_cuts().await;
    with_switches(&lab, async {
        edit(&lab, 0o600, |text| text.replace("{host}", B));
        eventually("it is broken", async || {
            ensure!(check(&lab).await.is_err());
            Ok(())
        })
        .await;
        until_host(&lab, A, is_broken).await;
        edit(&lab, 0o600, |text| text.replace("\"*\"", "\"host-1\""));
        until_host(&lab, A, |host| !is_broken(host)).await;
    })
    .await
}

/// Returns why the word that host A is off is refused, once its daemon is dead.
async fn refusal_of_word(lab: &Lab) -> String {
    lab.fault(FaultKind::Kill, A).await;
    until_host(lab, A, |host| host.state == HostState::Silent).await;
    let word = FenceHost { powered_off: true, ..FenceHost::default() };
    eventually("the word is judged", async || {
        let refusal = lab.api.fence(A, word.clone()).await.expect_err("the word was taken");
        ensure!(!refusal.retryable, refusal);
        Ok(refusal.detail)
    })
    .await
}

#[tokio::test]
async fn no_word_is_taken_against_a_slow_switch() {
    let lab = Lab::with(|config| config.fence = Some(Fencing::Check)).await;
    with_switches(&lab, async {
        intercept(&lab, "[ -e slow ] && case \"$*\" in *status*) sleep 6;; esac", "").await;
        fs::write(beside_the_file(&lab, "slow"), "").unwrap();
        let refusal = refusal_of_word(&lab).await;
        assert!(refusal.contains("says \"on\""), "{refusal}");
    })
    .await
}

#[tokio::test]
async fn a_switch_that_has_lied_bears_out_no_word() {
    let lab = Lab::with(|config| config.fence = Some(Fencing::Check)).await;
    with_switches(&lab, async {
        lab.create(small("g")).await;
        let lie = "[ -e lies ] && case \"$*\" in *status*) echo Chassis Power is off; exit;; esac";
        intercept(&lab, lie, "").await;
        fs::write(beside_the_file(&lab, "lies"), "").unwrap();
        eventually("it is found out", async || {
            ensure!(
                check(&lab).await.is_err_and(|it| it.detail.contains("while the host answered"))
            );
            Ok(())
        })
        .await;
        let refusal = refusal_of_word(&lab).await;
        assert!(refusal.contains("g still has a process"), "{refusal}");
    })
    .await
}

#[tokio::test]
async fn a_password_from_a_script_reaches_the_switch_and_no_command_line() {
    let lab = lab_that_cuts().await;
    with_switches(&lab, async {
        let login = "[ \"$IPMI_PASSWORD\" = made-up ] || exit 1";
        intercept(&lab, login, "password_script = 'echo made-up'\n").await;
        assert!(!fs::read_to_string(beside_the_file(&lab, "calls")).unwrap().contains("made-up"));
    })
    .await
}

#[tokio::test]
async fn ipmis_second_key_reaches_the_switch_and_no_command_line() {
    let lab = lab_that_cuts().await;
    with_switches(&lab, async {
        let login = r#"[ "$1 $IPMI_KGKEY" = "$(printf -- '-K key\377')" ] || exit 1"#;
        intercept(&lab, login, "hexadecimal_kg = '6b6579ff0000'\n").await;
        assert!(!fs::read_to_string(beside_the_file(&lab, "calls")).unwrap().contains("6b6579"));
    })
    .await
}

#[tokio::test]
async fn no_off_goes_to_a_plug_whose_uuid_was_not_read() {
    let lab = lab_that_cuts().await;
    with_switches(&lab, async {
        intercept(&lab, "", "").await;
        let sound = fs::read_to_string(lab.fence_file()).unwrap();
        for key in ["plug", "port"] {
            edit(&lab, 0o600, |_| sound.clone());
            until_host(&lab, A, |host| !is_broken(host)).await;
            edit(&lab, 0o600, |text| text + &format!("port_as_ip = true\n{key} = 'another'\n"));
            until_host(&lab, A, is_broken).await;
            let refusal = refused(lab.api.fence(A, FenceHost::default()).await, Code::Failed);
            assert!(refusal.detail.contains("plug"), "{refusal}");
        }
        assert_eq!(lab.cuts_by_agents().len(), 0);
    })
    .await
}

#[tokio::test]
async fn a_program_that_identifies_an_ipmi_switch_gets_its_password_script() {
    let lab = lab_that_cuts().await;
    let [program, input] = ["identify", "input"].map(|it| beside_the_file(&lab, it));
    fs::write(&program, "#!/bin/sh\ncat >>\"${0%/*}/input\"\nexit 1\n").unwrap();
    fs::set_permissions(&program, Permissions::from_mode(0o700)).unwrap();
    let group = format!(
        "[[switches]]\nhosts = '*'\nagent = 'fence_ipmilan'\nidentify = {program:?}\n\
         [switches.options]\nip = 'bmc'\npasswd_script = 'echo sesame'\nipmitool_path = '/bin/false'\n"
    );
    edit(&lab, 0o600, |_| group);
    let input = eventually("the program is run", async || {
        ensure!(check(&lab).await.is_err());
        let input = fs::read_to_string(&input)?;
        ensure!(input.contains("action=identify"));
        Ok(input)
    })
    .await;
    assert!(input.lines().any(|it| it == "passwd_script=echo sesame"), "{input}");
}

#[tokio::test]
async fn an_snmp_agents_secrets_reach_its_tool_and_no_command_line() {
    let lab = lab_that_cuts().await;
    let [tool, calls, settings] = ["snmp", "calls", "settings"].map(|it| beside_the_file(&lab, it));
    let script = "#!/bin/sh\ncd \"${0%/*}\"\ncat \"${SNMPCONFPATH##*:}/snmp.conf\" >>settings\n\
                  echo \"$*\" >>calls\nexit 1\n";
    fs::write(&tool, script).unwrap();
    fs::set_permissions(&tool, Permissions::from_mode(0o700)).unwrap();
    let group = format!(
        "[[switches]]\nhosts = '*'\nagent = 'fence_apc_snmp'\nidentify = 'true'\n\
         [switches.options]\nip = 'pdu'\nplug = 1\nsnmp_version = VERSION\nusername = 'fence'\n\
         community = 'secret-1'\npassword = 'secret \"2\"'\n\
         snmp_priv_passwd_script = 'echo secret-3'\nsnmpget_path = {tool:?}\nsnmpwalk_path = {tool:?}\n"
    );
    let run_with = async |version: &str| {
        edit(&lab, 0o600, |_| group.replace("VERSION", version));
        let calls = eventually("the tool is run", async || {
            ensure!(check(&lab).await.is_err());
            let calls = fs::read_to_string(&calls)?;
            ensure!(calls.contains(&format!("-v {version}")));
            Ok(calls)
        })
        .await;
        assert!(!calls.contains("secret"), "{calls}");
        fs::read_to_string(&settings).unwrap()
    };
    let settings = run_with("1").await;
    assert!(settings.lines().all(|it| it == r#"defCommunity "secret-1""#), "{settings}");
    let settings = run_with("3").await;
    assert!(fs::read_to_string(&calls).unwrap().contains("-u fence"));
    for line in [
        r#"defCommunity "secret-1""#,
        r#"defAuthPassphrase "secret \"2\"""#,
        r#"defPrivPassphrase "secret-3""#,
    ] {
        assert!(settings.lines().any(|it| it == line), "{settings}");
    }
}
