//! The routes that read a VM's disks as they were at one instant, and that put an image on a host.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use stillpoint_api::{
    Backup, BackupCall, BackupState, Code, GuestCall, GuestReply, GuestService, ImagePiece,
    NewBackup, Problem, Result, Uploaded,
};
use stillpoint_http::Deleted;
use stillpoint_http::access::Scope;
use stillpoint_machine::Pipe;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::bulk::{Bulky, CHUNK_BYTES};
use crate::exchange::{Body, Name, Names, Options, Reply, request_id};
use crate::guests::mismatch;
use crate::snapshots::BYTES_IN_TRANSIT;
use crate::{Api, Shared, Side};

const STARTS_WITHIN: Duration = Duration::from_secs(600);
const ASK_EVERY: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(500));

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(begin_backup))
        .routes(routes!(show_backup, end_backup))
        .routes(routes!(fetch_backup))
        .routes(routes!(store_image))
}

async fn ask(guests: &dyn GuestService, guest: &str, call: BackupCall) -> Result<Backup> {
    match guests.guest_call(guest, GuestCall::Backup(call)).await? {
        GuestReply::Backup(backup) => Ok(*backup),
        _ => Err(mismatch()),
    }
}

/// Begin a backup of a VM's disks
///
/// Answers once its files can be fetched. The VM runs on, and has one backup at a time.
#[utoipa::path(post, path = "/v1/guests/{guest}/backups", request_body = Option<NewBackup>,
    responses((status = OK, body = Backup)))]
async fn begin_backup(
    State(api): Shared,
    Name(guest): Name,
    Body(mut new): Body<NewBackup>,
) -> Reply<Backup> {
    new.check()?;
    new.request_id = Some(request_id(new.request_id)?);
    let began = Instant::now();
    let mut backup = ask(&*api.guests, &guest, BackupCall::Begin(new)).await?;
    while backup.state == BackupState::Starting {
        if began.elapsed() > STARTS_WITHIN {
            let detail = format!("the backup {} is still waiting for the VM's disks", backup.id);
            return Err(Problem::unreachable(detail).into());
        }
        sleep((began.elapsed() / 8).clamp(ASK_EVERY.0, ASK_EVERY.1)).await;
        backup = ask(&*api.guests, &backup.guest_id, BackupCall::Show(backup.id)).await?;
    }
    Ok(Json(backup.unless_ended()?))
}

/// Show a backup
///
/// After a fetch, compare the file with the `blake3` that this gives.
#[utoipa::path(get, path = "/v1/guests/{guest}/backups/{id}",
    responses((status = OK, body = Backup)))]
async fn show_backup(State(api): Shared, Names(guest, id): Names) -> Reply<Backup> {
    Ok(Json(ask(&*api.guests, &guest, BackupCall::Show(id)).await?))
}

/// End a backup
///
/// The host offers its files no longer. It can still be a later backup's `parent`.
#[utoipa::path(delete, path = "/v1/guests/{guest}/backups/{id}",
    responses((status = OK, body = Deleted)))]
async fn end_backup(State(api): Shared, Names(guest, id): Names) -> Reply<Deleted> {
    Ok(Json(Deleted { deleted: ask(&*api.guests, &guest, BackupCall::End(id)).await?.id }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct WhichDisk {
    /// The `name` of one of the backup's `disks`.
    disk: String,
}

/// Fetch one disk of a backup, as a qcow2 file
///
/// If it breaks off because the backup has ended, the backup shows the reason.
#[utoipa::path(get, path = "/v1/guests/{guest}/backups/{id}/file", params(WhichDisk),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn fetch_backup(
    State(api): Shared,
    Names(guest, id): Names,
    Options(WhichDisk { disk }): Options<WhichDisk>,
) -> Bulky {
    let backup = ask(&*api.guests, &guest, BackupCall::Show(id)).await?;
    let Backup { id, guest_id, host, disks, .. } = backup.unless_ended()?;
    let lacks = || Problem::new(Code::NotFound, "the backup has no such disk");
    let bytes = disks.iter().find(|it| it.name == disk).ok_or_else(lacks)?.file_bytes;
    let chunks = match &api.side {
        Side::Controller(controller) => {
            let only = format!("/v1/guests/{guest_id}/backups/{id}/file");
            let client = controller.client_of(&host, Scope::Admin, only)?;
            let asked = (api.guests.clone(), guest_id.clone(), BackupCall::Show(id.clone()));
            let probe = move || {
                let (guests, guest, call) = asked.clone();
                async move { !ask(&*guests, &guest, call).await.is_err_and(|it| it.retryable) }
            };
            let open = client.backup_file_to_relay(&guest_id, &id, &disk);
            api.relay.clone().pace(host, open, probe).await?.map_err(io::Error::other).boxed()
        }
        Side::Host(own) => read(own.open_backup(&guest_id, &id, &disk).await?, bytes).boxed(),
    };
    api.bulk.send("application/octet-stream", Some(bytes), BYTES_IN_TRANSIT, chunks)
}

fn read(pipe: Arc<dyn Pipe>, bytes: u64) -> impl Stream<Item = io::Result<Bytes>> {
    stream::try_unfold((pipe, bytes), async |(pipe, left)| {
        if left == 0 {
            return Ok(None);
        }
        let mut chunk = Vec::with_capacity(CHUNK_BYTES);
        match pipe.read(&mut chunk).await.map_err(io::Error::other)? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            count => Ok(Some((chunk.into(), (pipe, left.saturating_sub(count as u64))))),
        }
    })
}

/// Put a piece of an image on a host
///
/// No file is replaced. An upload lapses two minutes after its last piece, and then leaves nothing.
#[utoipa::path(post, path = "/v1/hosts/{host}/images", request_body = ImagePiece,
    responses((status = OK, body = Uploaded)))]
async fn store_image(
    State(api): Shared,
    Name(host): Name,
    Body(piece): Body<ImagePiece>,
) -> Reply<Uploaded> {
    piece.check()?;
    Ok(Json(api.fleet()?.store_image(&host, piece).await?))
}
