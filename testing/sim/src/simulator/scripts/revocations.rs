//! A revocation holds on a host that has lost its disk.

use super::*;
use crate::simulator::operator::OWNER;
use crate::simulator::revoker::TOKEN;

#[test]
fn a_wiped_host_that_is_cordoned_before_its_first_audit_takes_no_revoked_token() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let revoke = |api: Arc<dyn FleetService>| async move { api.revoke_token(TOKEN).await };
        scene.operator.ask("revoke", revoke).await.unwrap();
        sleep(ms(2000)).await;
        scene.record(B, Harm::HostDisturbed, ms(1500));
        scene.fleet.wires.lose_all(r#"h1 {"inventory""#, ms(1500));
        scene.swap_disk(B, Files::new()).await;
        sleep(ms(100)).await;
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(B, NewCordon::default(), OWNER).await
        };
        scene.operator.ask("cordon", cordon).await.unwrap();

        let check = async |token: &'static str| {
            let door = scene.node(B).host_door().unwrap();
            door.life.spawn(async move { door.service.check_token(token).await }).await.unwrap()
        };
        check(TOKEN).await.unwrap_err();
        sleep(ms(5000)).await;
        assert_eq!((check(TOKEN).await, check("another").await), (Err(revoked_token()), Ok(())));
    });
}
