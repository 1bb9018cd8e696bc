//! `stillpoint etcd-member`: runs one etcd member, whatever has happened to its disk.
//!
//! Raft trusts a voter to remember what it has acknowledged, and nothing on a disk shows that it is
//! an old copy. So if the others can do without this member, it has them begin a new term first,
//! after which nothing rests on its memory. If they cannot, it starts from its disk, and
//! tells the controllers that writes may be gone. With no disk, it waits for the others.
//!
//! A member gives up its vote only with a disk that has been shown to be of no use, and only while
//! the others serve without it. It comes back as a learner, which has no vote until it has caught up.

mod branches;
mod disk;
mod jam;
mod launch;
mod lineage;
mod monitor;
mod others;
mod porch;
mod rejoin;
mod rotation;
mod scrub;
mod space;
mod version;

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{PathBuf, absolute};
use std::pin::pin;
use std::str::FromStr;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use stillpoint_etcd::FORMED_FILE;
use stillpoint_etcd::connection::Route;
use stillpoint_etcd::program::installed_program;
use stillpoint_etcd::trust::Doubt;
use stillpoint_transport::pki::{EtcdFolder, write_private};
use tokio::time::{Instant, sleep};

use self::disk::Disk;
use self::jam::Jam;
use self::launch::Etcd;
use self::monitor::Finding;
use self::rejoin::Start;
use self::rotation::Follower;
use self::version::Version;

/// All that this file holds until the member has served. It is empty from then on.
const NEVER_SERVED: &str = "never served\n";

const RESTART_AFTER: Duration = Duration::from_millis(500);
const REPORT_EVERY: Duration = Duration::from_secs(10);

/// etcd must end by itself this often, without serving in between, before its disk is suspected.
const FAILED_STARTS: u32 = 2;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// This member's name, as in one --member
    #[arg(long)]
    pub name: String,
    /// Its identity folder, which must outlive the data folder
    #[arg(long, value_name = "DIR")]
    pub identity: PathBuf,
    /// Where etcd keeps its data
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Where to listen for controllers
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:2379")]
    pub listen: SocketAddr,
    /// Where to listen for the other members
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:2380")]
    pub peer_listen: SocketAddr,
    /// Where controllers and members reach a member; give one for each, this one too
    #[arg(id = "member", long, value_name = "NAME=HOST:PORT,HOST:PORT", required = true)]
    pub members: Vec<Member>,
    /// The etcd program [default: etcd on the PATH]
    #[arg(long, value_name = "FILE")]
    pub etcd: Option<PathBuf>,
}

#[derive(Clone, Debug)]
pub struct Member {
    pub name: String,
    pub client_url: String,
    pub peer_url: String,
}

impl FromStr for Member {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts =
            text.split_once('=').and_then(|(name, rest)| Some((name, rest.split_once(',')?)));
        let (name, (client, peer)) =
            parts.ok_or("a member looks like a=10.0.0.1:2379,10.0.0.1:2380")?;
        let [client_url, peer_url] = [client, peer].map(|address| format!("https://{address}"));
        Ok(Self { name: name.into(), client_url, peer_url })
    }
}

/// Keeps etcd running as a child until `stop` resolves. Fails for what only an operator can mend.
pub async fn run(args: Args, stop: impl Future<Output = ()>) -> Result<()> {
    let plan = Plan::new(&args)?;
    let mut supervisor = Supervisor::default();
    let mut stop = pin!(stop);
    loop {
        let mut etcd = tokio::select! {
            () = &mut stop => return Ok(()),
            etcd = supervisor.start(&plan) => etcd?,
        };
        tokio::select! {
            biased;
            () = &mut stop => return etcd.stop().await,
            ended = supervisor.attend(&plan, &mut etcd) => {
                ended?;
                etcd.kill().await?;
            }
            () = Follower::new(&plan).until_restart() => {
                tracing::info!("restarting etcd, for a step in the rotation of its authority");
                etcd.stop().await?;
            }
        }
    }
}

/// What carries over from one run of etcd to the next.
#[derive(Default)]
struct Supervisor {
    failed_starts: u32,
    has_stood_aside: bool,
    /// What is wrong with the disk, if etcd works without it.
    suspicion: Option<&'static str>,
    /// To tell the controllers, once the member serves.
    doubt: Option<Doubt>,
    /// It has started as a lone founder, and not served yet.
    may_have_had_a_seat: bool,
}

impl Supervisor {
    async fn start(&mut self, plan: &Plan<'_>) -> Result<Etcd> {
        let version = Version::of(&plan.program).await?;
        launch::check_ports(plan).await?;
        plan.disk.check_access()?;
        EtcdFolder::of(&plan.args.identity).repair()?;
        let fault = self.suspicion.take();
        if fault.is_some() {
            launch::check_without_disk(plan).await?;
        }
        let start = rejoin::admit(plan, version, fault).await?;
        match start {
            Start::Needed => self.doubt = self.doubt.max(Some(Doubt::Election)),
            Start::LoneFounder => self.may_have_had_a_seat = true,
            Start::Learner(_) => self.failed_starts = 0,
            Start::Founder | Start::Follower => {}
        }
        plan.note_history(History::Ran)?;
        Etcd::start(plan, start.bootstrap(plan))
    }

    /// Returns when etcd has ended, or must end.
    async fn attend(&mut self, plan: &Plan<'_>, etcd: &mut Etcd) -> Result<()> {
        let mut has_served = false;
        let jam = Jam::new(plan, self.has_stood_aside);
        let lacks_majority = AtomicBool::new(self.doubt.is_some());
        let serve = async {
            monitor::first_service(plan, self.doubt, self.may_have_had_a_seat).await;
            self.may_have_had_a_seat = false;
            (has_served, self.failed_starts, self.doubt) = (true, 0, None);
            std::future::pending().await
        };
        let ending = tokio::select! {
            status = etcd.exit() => Err(status?),
            finding = monitor::watch(plan, jam, &lacks_majority) => Ok(finding),
            () = branches::until_in_the_way(plan, &lacks_majority) => Ok(Finding::Outnumbered),
            never = serve => never,
            never = space::tend(plan) => match never {},
        };
        self.has_stood_aside = matches!(ending, Ok(Finding::Jammed));
        self.suspicion = match ending {
            Ok(Finding::Jammed) => {
                tracing::warn!("no majority serves: stopping, to see if the others can alone");
                etcd.kill().await?;
                sleep(jam::ASIDE_TIME).await;
                None
            }
            Ok(Finding::Outnumbered) => {
                tracing::warn!(
                    "the others' disks are from an earlier membership or another history: making way"
                );
                etcd.kill().await?;
                jam::until_others_serve(plan).await;
                None
            }
            Ok(Finding::NotListed) => None,
            Ok(Finding::AnotherStore) => {
                self.doubt = Some(Doubt::Divergence);
                Some("it holds another store than the others")
            }
            // A restart may be all that it needs.
            Ok(Finding::Stuck) if has_served => None,
            Ok(Finding::Stuck) => Some("its log does not fit the others' log"),
            Err(status) => {
                tracing::warn!("etcd ended with {status}");
                // A signal comes from outside, as when the machine is short of memory.
                self.failed_starts += u32::from(!has_served && status.code().is_some());
                // Unless it is told to stop, etcd ends so only when it hears that it was removed.
                if status.success() && !has_served {
                    tracing::warn!(
                        "another member says that this one was removed, so this disk may be an old \
                         copy; start all members, and those in the minority will rejoin"
                    );
                    porch::say_turned_away(plan).await;
                } else {
                    sleep(RESTART_AFTER).await;
                }
                (self.failed_starts >= FAILED_STARTS).then_some("etcd cannot start from its disk")
            }
        };
        Ok(())
    }
}

struct Plan<'a> {
    args: &'a Args,
    me: &'a Member,
    program: PathBuf,
    disk: Disk<'a>,
    /// The client URLs that the others have listed last. The config file was read only at the start.
    listed: Mutex<Vec<String>>,
}

/// What the identity folder remembers, which outlives the disk.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum History {
    NeverRan,
    Ran,
    Served,
}

impl<'a> Plan<'a> {
    fn new(args: &'a Args) -> Result<Self> {
        let me = args.members.iter().find(|member| member.name == args.name);
        let me = me.with_context(|| format!("no --member is named {:?}", args.name))?;
        let program = args.etcd.clone().or_else(installed_program);
        let program =
            program.context("there is no etcd on the PATH; install it, or pass --etcd")?;
        ensure!(program.is_file(), "there is no program {}", program.display());
        let plan = Self {
            args,
            me,
            program: absolute(program)?,
            disk: Disk(&args.data_dir),
            listed: Mutex::default(),
        };
        for member in &args.members {
            plan.route(&member.client_url)?;
        }
        Ok(plan)
    }

    fn route(&self, url: &str) -> Result<Route> {
        Route::new(url, &self.args.identity, Some(self.args.listen.ip()))
    }

    /// Straight to its port, whatever lies between that and the others.
    fn own_route(&self) -> Result<Route> {
        let ip = match self.args.listen.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        };
        Ok(self.route(&self.me.client_url)?.at((ip, self.args.listen.port()).into()))
    }

    /// Whether the etcd at these URLs runs, and would hear this one's, which dials from any address.
    async fn reaches(&self, peer_urls: &[String]) -> bool {
        let Some(url) = peer_urls.first() else { return false };
        let Ok(route) = Route::new(url, &self.args.identity, None) else { return false };
        route.answers_peers().await
    }

    fn others(&self) -> impl Iterator<Item = &Member> {
        self.args.members.iter().filter(|member| member.name != self.me.name)
    }

    fn is_majority(&self, members: usize) -> bool {
        2 * members > self.args.members.len()
    }

    fn formed_file(&self) -> PathBuf {
        self.args.identity.join(FORMED_FILE)
    }

    fn history(&self) -> Result<History> {
        match fs::read_to_string(self.formed_file()) {
            Ok(text) if text == NEVER_SERVED => Ok(History::Ran),
            Ok(_) => Ok(History::Served),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(History::NeverRan),
            Err(error) => {
                Err(error).context(format!("cannot read {}", self.formed_file().display()))
            }
        }
    }

    fn note_history(&self, history: History) -> Result<()> {
        if self.history()? < history {
            let text = if history == History::Served { "" } else { NEVER_SERVED };
            write_private(&self.args.identity, FORMED_FILE, text)?;
        }
        Ok(())
    }
}

/// Says each thing that holds a member up at once, and then now and again.
#[derive(Default)]
struct Reporter(Vec<(String, Instant)>);

impl Reporter {
    fn say(&mut self, what: fmt::Arguments<'_>) {
        let what = what.to_string();
        self.0.retain(|(_, then)| then.elapsed() < REPORT_EVERY);
        if self.0.iter().all(|(said, _)| *said != what) {
            tracing::warn!("{what}");
            self.0.push((what, Instant::now()));
        }
    }
}
