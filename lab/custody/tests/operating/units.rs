//! Stands in for systemd: runs the commands of the units that `deploy/install` has written.

use std::fs;
use std::path::{Path, PathBuf};

use crate::machine::Machine;

/// The root of a file system with the binary and the units in it.
pub struct Units(PathBuf);

impl Units {
    pub async fn install(root: PathBuf) -> Self {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/install");
        Machine::new(root.clone()).set("SCRIPT", script).run(r#"DESTDIR=. "$SCRIPT" bin/custody"#).await;
        Self(root)
    }

    /// The roles that the target wants, and whose condition holds in this machine's folder.
    fn roles(&self, machine: &Machine) -> Vec<&'static str> {
        let target = fs::read_to_string(self.0.join("etc/systemd/system/custody.target")).unwrap().leak();
        let wanted = values(target, "Wants").into_iter().flat_map(str::split_whitespace);
        let roles =
            wanted.map(|unit| unit.strip_prefix("custody@").unwrap().strip_suffix(".service").unwrap());
        roles
            .filter(|role| Path::new(values(&self.unit(role, machine), "ConditionPathExists")[0]).exists())
            .collect()
    }

    /// A unit with its drop-ins. The machine's folder stands for `/etc/custody`, and `state` in it for `/var/lib/custody`.
    fn unit(&self, role: &str, machine: &Machine) -> String {
        let folder = self.0.join("etc/systemd/system");
        let drop_ins = fs::read_dir(folder.join(format!("custody@{role}.service.d"))).unwrap();
        let mut files: Vec<_> = drop_ins.map(|file| file.unwrap().path()).collect();
        files.sort();
        files.insert(0, folder.join("custody@.service"));
        let text: String = files.iter().map(|file| fs::read_to_string(file).unwrap()).collect();
        text.replace("chown custody-%i", "chown $UID")
            .replace("%i", role)
            .replace("/etc/custody/", machine.file("").to_str().unwrap())
            .replace("/var/lib/custody", machine.file("state").to_str().unwrap())
            .replace("/usr/local", self.0.join("usr/local").to_str().unwrap())
    }

    /// Gives the roles that were started. A node has the passphrase only if its unit loads it.
    pub fn start(&self, command: &str, machine: &mut Machine) -> Vec<&'static str> {
        assert_eq!(command, "systemctl enable --now custody.target");
        let roles = self.roles(machine);
        for role in &roles {
            let unit = self.unit(role, machine);
            let mut script =
                format!("mkdir -p state/{role} run/{role}\nexport CREDENTIALS_DIRECTORY=run/{role}\n");
            for credential in values(&unit, "LoadCredentialEncrypted") {
                let name = credential.split_once(':').unwrap().0;
                script += &format!("printf %s \"$CUSTODY_PASSPHRASE\" >run/{role}/{name}\n");
            }
            script.extend(
                values(&unit, "ExecStartPre").iter().map(|it| format!("{}\n", it.trim_start_matches('+'))),
            );
            let [node] = values(&unit, "ExecStart")[..] else { panic!("{unit}") };
            machine.start_by(role, &format!("{script}unset CUSTODY_PASSPHRASE\nexec {node}"));
        }
        roles
    }

    pub async fn stop(&self, command: &str, machine: &mut Machine) {
        assert_eq!(command, "systemctl disable --now custody.target");
        for role in self.roles(machine) {
            assert_eq!(values(&self.unit(role, machine), "PartOf"), ["custody.target"]);
            machine.kill(role).await;
        }
    }
}

/// An empty value drops those before it.
fn values<'a>(unit: &'a str, key: &str) -> Vec<&'a str> {
    let all: Vec<_> = unit.lines().filter_map(|line| line.strip_prefix(key)?.strip_prefix('=')).collect();
    all.rsplit(|value| value.is_empty()).next().unwrap().into()
}
