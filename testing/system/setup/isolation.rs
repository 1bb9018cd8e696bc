//! Host daemons that each seem to have a machine of their own, in namespaces.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use serde_json::Value;

use crate::site::Site;

/// Its processes, runtime folders, `/run`, cgroup limits and network cards are its own. Dropping it
/// cuts its power.
pub struct Machine {
    /// Its first process, which stays when the daemon stops. The kernel ends all others with it.
    init: Child,
    root: PathBuf,
    site: PathBuf,
}

/// Runs the daemon with the arguments in the file `arguments`, whenever that appears.
const INIT: &str = r#"
set -e
root=$1 program=$2
mount -t tmpfs none /dev/shm
for folder in run sys; do mount --rbind $root/$folder /$folder; done
[ ! -e /etc/machine-id ] || mount --bind $root/machine-id /etc/machine-id
# Standard input ends with the test, however that ends.
while read -t 0.05 || [ $? -gt 128 ]; do
    if [ -e $root/stop ]; then { kill -9 $daemon; wait $daemon; } 2>/dev/null || true; rm $root/stop; fi
    if [ -e $root/arguments ]; then
        arguments=$(cat $root/arguments)
        $program host $arguments >>$root/log 2>&1 &
        daemon=$!
        rm $root/arguments
    fi
    if [ -e $root/job ]; then
        # Not in the background, or the next turn could find the job again.
        job=$(cat $root/job; rm $root/job)
        (set +e; eval "$job"; echo $? >$root/code; mv $root/code $root/ended) >>$root/log 2>&1 &
    fi
done
"#;

impl Machine {
    /// Every machine has the same `/etc/machine-id`, as clones do. A name that has been used before
    /// is a reboot.
    pub fn boot(site: &Site, name: &str) -> Self {
        let root = site.path(&format!("machine-{name}"));
        for folder in ["run/systemd/shutdown", "sys/fs/cgroup", "sys/class/net/eth0/device"] {
            fs::create_dir_all(root.join(folder)).unwrap();
        }
        fs::write(root.join("sys/class/net/eth0/addr_assign_type"), "0").unwrap();
        fs::write(root.join("sys/class/net/eth0/address"), name).unwrap();
        fs::write(root.join("machine-id"), "0123456789abcdef0123456789abcdef\n").unwrap();
        fs::write(root.join("log"), "").unwrap();
        let mut init = Command::new("unshare");
        init.args(["--map-root-user", "--pid", "--kill-child", "--mount-proc", "bash", "-c", INIT]);
        init.arg("init").arg(&root).arg(env!("CARGO_BIN_EXE_stillpoint"));
        let init = init
            .stdin(Stdio::piped())
            .current_dir(site.path(""))
            .spawn()
            .expect("util-linux is installed");
        Self { init, root, site: site.path("") }
    }

    /// Starts the daemon that joined in `dir`, at the site's address `number`.
    pub fn start(&self, site: &Site, dir: &str, number: u8, flags: &str) {
        let at = format!("{}.{number}", site.network);
        let addresses = format!("--listen {at}:7403 --advertise {at}:7403 --api-listen {at}:7402");
        let draft = self.site.join("draft");
        fs::write(&draft, format!("--config {dir}/host.toml {addresses} {flags}")).unwrap();
        fs::rename(draft, self.file("arguments")).unwrap();
        until("the daemon is started", || !self.file("arguments").exists());
    }

    /// Starts a line of shell on the machine, in which `$program` is Stillpoint.
    pub fn begin(&self, job: &str) {
        let _ = fs::remove_file(self.file("ended"));
        fs::write(self.file("draft"), job).unwrap();
        fs::rename(self.file("draft"), self.file("job")).unwrap();
        until("the job has begun", || !self.file("job").exists());
    }

    /// The last job's, once it has ended.
    pub fn exit_code(&self) -> Option<i32> {
        fs::read_to_string(self.file("ended")).ok().map(|code| code.trim().parse().unwrap())
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.file("log")).unwrap()
    }

    pub fn stop_daemon(&self) {
        fs::write(self.file("stop"), "").unwrap();
        until("the daemon has stopped", || !self.file("stop").exists());
    }

    pub fn file(&self, path: &str) -> PathBuf {
        self.root.join(path)
    }

    pub fn wait_for_log(&self, words: &str) {
        until(words, || self.log().contains(words));
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        // This closes its standard input.
        let _ = self.init.wait();
        if std::thread::panicking() {
            let log = fs::read_to_string(self.file("log")).unwrap_or_default();
            eprintln!("--- {}\n{log}", self.root.display());
        }
    }
}

#[track_caller]
pub fn until(what: &str, mut is_true: impl FnMut() -> bool) {
    let began = std::time::Instant::now();
    while !is_true() {
        assert!(began.elapsed().as_secs() < 60, "never true: {what}");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

impl Site {
    pub fn with_controller() -> Self {
        let mut site = Self::new();
        site.ok("init --address @1 --dir first");
        site.start("controller --config first/controller.toml");
        site
    }

    /// The certificate is good for the addresses 11 to 13.
    pub fn join(&self, name: &str, dir: &str) {
        let invitation = self.ok(&format!("invite {name} --address @11,@12,@13"));
        self.ok(&format!("join {invitation} --dir {dir}"));
    }

    pub fn host(&self, name: &str) -> Value {
        self.json(&format!("host list --host {name}"))["hosts"][0].clone()
    }

    pub fn wait_until_up_at(&self, name: &str, number: u8) {
        let api = format!("https://{}.{number}:7402", self.network);
        until(&format!("{name} is up at {api}"), || {
            let host = self.host(name);
            host["state"] == "up" && host["api"] == *api
        });
    }
}
