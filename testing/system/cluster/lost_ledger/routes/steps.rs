//! The steps of a walk.
//!
//! | Step | Does |
//! | --- | --- |
//! | `[NAME = ][as TOKEN ]METHOD PATH [BODY]` | Makes a call that must succeed, and names its answer |
//! | `until PLACE VALUE in CALL` | Repeats the call until its answer has that value there |
//! | `power_off HOST`, `power_on HOST`, `kill_guests HOST`, `restart_controller` | Faults |
//! | `bear TOKEN`, `trust PEM` | Changes what later calls use |
//!
//! `${NAME/PLACE}` stands for a part of a named answer. `${lab/key}` is a public key, and
//! `${lab/sector}` 512 zeros in Base64.

use std::process::Stdio;

use stillpoint_transport::pki::NewKey;
use tokio::process::Command;

use super::*;

#[derive(Clone, Debug)]
pub struct Call {
    token: Option<String>,
    method: String,
    path: String,
    body: Value,
}

impl Call {
    pub fn with(&self, field: &str, value: &Value) -> Self {
        let mut other = self.clone();
        other.body[field] = if value == "another key" { new_key() } else { value.clone() };
        other
    }

    pub fn has(&self, field: &str) -> bool {
        self.body.get(field).is_some()
    }

    pub fn is_of(&self, route: &str) -> bool {
        let path = self.path.split('?').next().unwrap();
        let own = format!("{} /v1{path}", self.method.to_lowercase());
        let (own, route) = (Vec::from_iter(own.split('/')), Vec::from_iter(route.split('/')));
        own.len() == route.len()
            && own.iter().zip(route).all(|(own, part)| *own == part || part.starts_with('{'))
    }
}

fn new_key() -> Value {
    NewKey::generate().unwrap().public_pem().into()
}

fn first_word(text: &str) -> (&str, &str) {
    text.split_once(' ').unwrap_or((text, ""))
}

pub struct Walker<'a> {
    lab: &'a Lab,
    token: String,
    ca: PathBuf,
    answers: Value,
    outages: BTreeMap<String, Fault>,
    failures: Vec<String>,
}

impl<'a> Walker<'a> {
    pub fn new(lab: &'a Lab) -> Self {
        let config = lab.client_config();
        Self {
            lab,
            token: config.token.clone(),
            ca: config.ca.clone(),
            answers: json!({ "lab": { "key": new_key(), "sector": "A".repeat(683) + "=" } }),
            outages: BTreeMap::new(),
            failures: Vec::new(),
        }
    }

    pub fn name(&mut self, name: &str, answer: Value) {
        self.answers[name] = answer;
    }

    pub fn fail(&mut self, failure: String) {
        self.failures.push(format!("{failure:.600}"));
    }

    pub fn finish(self) {
        assert!(self.failures.is_empty(), "{}", self.failures.join("\n"));
    }

    fn fill(&self, text: &str) -> String {
        let Some((head, rest)) = text.split_once("${") else { return text.into() };
        let (place, rest) = rest.split_once('}').unwrap();
        let value = self.answers.pointer(&format!("/{place}"));
        let value = value.unwrap_or_else(|| panic!("no {place} in {}", self.answers));
        let value = value.as_str().map_or_else(|| value.to_string(), Into::into);
        format!("{head}{value}{}", self.fill(rest))
    }

    pub fn call(&self, text: &str) -> Call {
        let text = self.fill(text);
        let (method, rest) = first_word(&text);
        let (path, rest) = first_word(rest);
        if method == "as" {
            return Call { token: Some(path.into()), ..self.call(rest) };
        }
        let body = if rest.is_empty() {
            Value::Null
        } else {
            rest.replace('\n', "\\n").parse().expect(rest)
        };
        Call { token: None, method: method.into(), path: path.into(), body }
    }

    /// One try. A refusal has a `code`.
    async fn send(&self, Call { token, method, path, body }: &Call) -> anyhow::Result<Value> {
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "-X", method, "--oauth2-bearer"]);
        curl.arg(token.as_ref().unwrap_or(&self.token)).arg("--cacert").arg(&self.ca);
        curl.arg(format!("{}/v1{path}", self.lab.client_config().api[0]));
        if body.is_object() {
            curl.args(["--json", &body.to_string()]);
        }
        Ok(serde_json::from_slice(&curl.stdout(Stdio::piped()).output().await?.stdout)?)
    }

    pub async fn settle(&self, call: &Call) -> Value {
        eventually("the call is decided", async || {
            let answer = self.send(call).await?;
            ensure!(answer["retryable"] != true, "{call:?}: {answer}");
            Ok(answer)
        })
        .await
    }

    pub async fn must(&self, call: &Call) -> Value {
        let answer = self.settle(call).await;
        assert!(answer["code"].is_null(), "{call:?}: {answer}");
        answer
    }

    pub async fn lose_the_ledger(&self) {
        self.bounce_controller(FaultKind::Wipe).await;
    }

    async fn bounce_controller(&self, kind: FaultKind) {
        self.lab.undo(self.lab.fault(kind, CONTROLLER).await).await.unwrap();
        self.must(&self.call("GET /tokens")).await;
        for host in self.lab.nodes().into_iter().map(|it| it.name).filter(|it| it != CONTROLLER) {
            let is_off = self.outages.contains_key(&host);
            self.wait_until(&format!("/hosts/0/awaited {is_off} in GET /hosts?host={host}")).await;
        }
        if self.outages.is_empty() {
            // It says so only once every host has answered.
            self.wait_until("/code not_found in GET /guests/nobody").await;
        }
    }

    pub async fn follow(&mut self, steps: &[String]) {
        for step in steps {
            match first_word(&self.fill(step)) {
                ("until", condition) => self.wait_until(condition).await,
                ("power_off", host) => {
                    let outage = self.lab.fault(FaultKind::PowerOff, host).await;
                    self.outages.insert(host.into(), outage);
                }
                ("power_on", host) => {
                    self.lab.undo(self.outages.remove(host).unwrap()).await.unwrap()
                }
                ("kill_guests", host) => _ = self.lab.fault(FaultKind::KillGuest, host).await,
                ("restart_controller", _) => self.bounce_controller(FaultKind::Kill).await,
                ("bear", token) => self.token = token.into(),
                ("trust", pem) => {
                    self.ca.set_file_name("walk.pem");
                    std::fs::write(&self.ca, pem).unwrap();
                }
                _ => {
                    let (name, call) = step.split_once(" = ").unwrap_or(("last", step));
                    self.answers[name] = self.must(&self.call(call)).await;
                }
            }
        }
    }

    async fn wait_until(&self, condition: &str) {
        let (wanted, call) = condition.split_once(" in ").unwrap();
        let ((place, value), call) = (first_word(wanted), self.call(call));
        let value = value.parse().unwrap_or_else(|_| json!(value));
        eventually(condition, async || {
            let answer = self.send(&call).await?;
            ensure!(answer.pointer(place) == Some(&value), "{answer}");
            Ok(())
        })
        .await
    }
}
