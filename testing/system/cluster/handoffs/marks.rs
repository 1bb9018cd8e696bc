//! Marks that are forgotten, damaged or removed.

use std::fs;
use std::path::PathBuf;

use futures_util::{StreamExt, stream};

use super::*;

impl Lab {
    fn folder_of_marks(&self, host: &str) -> PathBuf {
        let daemon = self.node(host).unwrap().pid.unwrap();
        let open = fs::read_dir(format!("/proc/{daemon}/fd")).unwrap();
        let mut open = open.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        open.find(|path| path.starts_with("/dev/shm") && path.is_dir()).unwrap()
    }

    fn mark_files(&self, host: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.folder_of_marks(host)).unwrap().map(|it| it.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|it| it == "mark")).collect()
    }

    fn truncate_marks(&self, host: &str) {
        self.mark_files(host).iter().for_each(|path| fs::write(path, "").unwrap());
    }

    async fn finished_handoffs(&self, host: &str) -> Vec<Handoff> {
        eventually("the host has finished", async || {
            let all = self.host_client(host)?.handoffs().await?.handoffs;
            ensure!(all.iter().all(|it| it.finished), "{all:?}");
            Ok(all)
        })
        .await
    }
}

#[tokio::test]
async fn marks_keep_their_order_through_a_restart() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let mut newest_first = Vec::new();
    for host in [B, A, B, A, B, A] {
        newest_first.insert(0, lab.move_to("g", host).await.id);
        lab.assert_tidy().await;
    }
    lab.bounce(FaultKind::Kill, A).await;
    let listed = lab.finished_handoffs(A).await.into_iter().map(|it| it.migration);
    assert_eq!(listed.collect::<Vec<_>>(), newest_first);
}

#[tokio::test]
async fn a_guest_that_has_moved_on_is_not_called_dead_once_that_move_is_forgotten() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let (aborted, reached) = lab.hold_at(Step::Copying, moving("g", B)).await;
    lab.api.cancel_migration(&aborted).await.unwrap();
    drop(reached);
    let moved = lab.move_to("g", C).await.id;
    lab.finished_handoffs(A).await;
    for path in lab.mark_files(A) {
        if String::from_utf8_lossy(&fs::read(&path).unwrap()).contains(&moved) {
            fs::remove_file(path).unwrap();
        }
    }
    lab.bounce(FaultKind::Kill, A).await;
    let [told] = &lab.finished_handoffs(A).await[..] else { panic!("not one") };
    assert_eq!((told.mark.as_str(), told.died), ("kept", false));
}

#[tokio::test]
async fn truncated_marks_cost_a_settled_guest_nothing_and_the_next_daemon_starts() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.move_to("g", B).await;
    lab.finished_handoffs(B).await;
    lab.truncate_marks(B);
    lab.finished_handoffs(B).await;
    lab.bounce(FaultKind::Kill, B).await;
    lab.assert_at("g", B, GuestState::Running).await;
    lab.move_to("g", A).await;
}

#[tokio::test]
async fn marks_that_are_truncated_in_a_switch_over_cost_no_guest() {
    let lab = Lab::start().await;
    for (step, host) in [(Step::Sealed, A), (Step::Given, A), (Step::Verified, B), (Step::Given, B)]
    {
        lab.create(small("g")).await;
        let (_, reached) = lab.hold_at(step, unhurried("g", B)).await;
        lab.truncate_marks(host);
        drop(reached);
        lab.assert_runs("g").await;
        lab.assert_tidy().await;
        lab.cli("guest delete g").await.done();
    }
}

#[tokio::test]
async fn a_guest_is_taken_back_though_its_mark_has_been_removed() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let (id, _reached) = lab.hold_at(Step::Given, unhurried("g", B)).await;
    let outage = lab.fault(FaultKind::Kill, B).await;
    lab.undo(lab.fault(FaultKind::Kill, A).await).await.unwrap();
    eventually("the source answers", async || Ok(lab.host_client(A)?.handoffs().await?)).await;
    lab.mark_files(A).iter().for_each(|path| fs::remove_file(path).unwrap());
    lab.recover(outage).await;
    lab.assert_aborts(&id).await;
    lab.assert_at("g", A, GuestState::Running).await;
}

#[tokio::test]
async fn a_runtime_folder_that_was_removed_is_made_again() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let folder = lab.folder_of_marks(A);
    // Its daemon may be writing there.
    eventually("it is removed", async || Ok(fs::remove_dir_all(&folder)?)).await;
    lab.wait_for_drain(&lab.drain(&[A]).await, DrainState::Done).await;
    assert_eq!(lab.folder_of_marks(A), folder);
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_of_many_marks_hold_up_no_pause() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let id = lab.move_to("g", B).await.id;
    lab.finished_handoffs(B).await;
    let [path] = &lab.mark_files(B)[..] else { panic!("not one") };
    let mark = String::from_utf8(fs::read(path).unwrap()).unwrap();
    // As if the guest had arrived so often, each time in a process that has gone.
    for other in 1..1024 {
        let mark = mark.replace(&id, &format!("{other:032x}"));
        let mark = mark.replace(r#""instance":"#, &format!(r#""instance":{other},"was":"#));
        fs::write(path.with_file_name(format!("{other}.mark")), mark).unwrap();
    }
    lab.bounce(FaultKind::Kill, B).await;
    assert_eq!(lab.finished_handoffs(B).await.len(), 1024);

    let (reader, holder) = (lab.host_client(B).unwrap(), lab.host_client(B).unwrap());
    let flood = stream::iter(0..600).map(|_| reader.handoffs()).buffer_unordered(300).count();
    let pauses = async {
        loop {
            let (paused, took) = timed(holder.pause("g", Pause::lasting(unit("1ms")))).await;
            assert!(paused.is_ok() && took < PAUSE_LIMIT, "{paused:?} after {took:?}");
        }
    };
    tokio::select! { _ = flood => {}, () = pauses => {} }
}
