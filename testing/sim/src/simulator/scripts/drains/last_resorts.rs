//! A guest that no live move can carry within its limit. Here its path is too long for that.

use super::*;

/// The migrations of a drain of its host: how each ended, and by which last resort.
async fn drain(scene: &Scene, order: NewDrain) -> Vec<(Option<Outcome>, Option<LastResort>)> {
    let max_blackout = Some(Span(Duration::from_micros(100)));
    let order = NewDrain { hosts: vec![A.into()], max_blackout, ..order };
    let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
    let id = scene.operator.ask("drain", start).await.unwrap().id;
    sleep(ms(20_000)).await;
    let list = |api: Arc<dyn FleetService>| async move {
        api.cancel_drain(&id).await?;
        api.migrations(Filter { oldest_first: Some(true), ..Filter::default() }).await
    };
    let migrations = scene.operator.ask("list", list).await.unwrap().items;
    migrations.iter().map(|it| (it.outcome, it.last_resort)).collect()
}

const ABORTED: Option<Outcome> = Some(Outcome::Aborted);
const COMMITTED: Option<Outcome> = Some(Outcome::Committed);

#[test]
fn by_default_a_stuck_guest_keeps_its_limit() {
    play(|scene| async move {
        let tries = drain(&scene, NewDrain::default()).await;
        assert!(tries.len() > 1 && tries.iter().all(|it| *it == (ABORTED, None)), "{tries:?}");
    });
}

#[test]
fn the_limit_rises_after_one_hopeless_try() {
    play(|scene| async move {
        let order = NewDrain { blackout_ceiling: Some(Span(ms(5000))), ..NewDrain::default() };
        let tries = drain(&scene, order).await;
        let raised = Some(LastResort::RaisedBlackout);
        assert!(tries.len() <= 3 && tries[0] == (ABORTED, None), "{tries:?}");
        assert_eq!(tries.last(), Some(&(COMMITTED, raised)));
    });
}

#[test]
fn a_guest_that_is_stuck_at_the_ceiling_moves_in_one_pause() {
    play(|scene| async move {
        let blackout_ceiling = Some(Span(Duration::from_micros(200)));
        let order = NewDrain { blackout_ceiling, if_stuck: IfStuck::Pause, ..NewDrain::default() };
        let (raised, paused) = (Some(LastResort::RaisedBlackout), Some(LastResort::Pause));
        assert_eq!(
            drain(&scene, order).await,
            [(ABORTED, None), (ABORTED, raised), (COMMITTED, paused)]
        );
    });
}

#[test]
fn a_guests_own_limit_is_never_passed() {
    play(|scene| async move {
        let max_blackout = Some(Some(Span(Duration::from_micros(100))));
        let set = |api: Arc<dyn FleetService>| async move {
            api.change_guest("g", GuestChange { max_blackout, ..GuestChange::default() }).await
        };
        scene.operator.ask("limit", set).await.unwrap();
        let blackout_ceiling = Some(Span(ms(5000)));
        let order = NewDrain { blackout_ceiling, if_stuck: IfStuck::Pause, ..NewDrain::default() };
        let tries = drain(&scene, order).await;
        assert!(tries.len() > 1 && tries.iter().all(|it| *it == (ABORTED, None)), "{tries:?}");
    });
}
