//! Whom the kernel kills first when memory runs out.

use crate::harness::*;

fn score_of(pid: u32) -> String {
    std::fs::read_to_string(format!("/proc/{pid}/oom_score_adj")).unwrap().trim().to_owned()
}

#[tokio::test]
async fn an_incoming_copy_is_the_first_victim_only_until_it_is_verified() {
    let (lab, usual) = (Lab::start().await, score_of(std::process::id()));
    assert_ne!(usual, "1000", "this test needs a process that is not expendable already");
    for (step, expected) in [(Step::FinalPause, "1000"), (Step::Verified, usual.as_str())] {
        let name = format!("{step:?}");
        let source = lab.create(small(&name)).await.pid.unwrap();
        let (id, held) = lab.hold_at(step, unhurried(&name, B)).await;
        let is_copy = |pid: &u32| {
            std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap().contains(&name)
        };
        let copy =
            lab.guest_processes(Some(B)).into_iter().map(Process::pid).find(is_copy).unwrap();
        assert_eq!((score_of(source), score_of(copy).as_str()), (usual.clone(), expected));
        drop(held);
        lab.assert_commits(&id).await;
        assert_eq!(score_of(copy), usual);
    }
}
