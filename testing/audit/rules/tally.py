"""Counts a rule's evidence, and keeps what contradicts it."""

from collections.abc import Callable
from dataclasses import dataclass, field

from audit.history import History


@dataclass
class Tally:
    evidence: int = 0
    breaches: list[tuple[str, tuple[object, ...]]] = field(default_factory=list)

    def check(self, kept: object, breach: str, *excerpt: object) -> None:
        self.evidence += 1
        self.forbid(not kept, breach, *excerpt)

    def forbid(self, broken: object, breach: str, *excerpt: object) -> None:
        """Like `check`, for a test whose passing would not show that the rule was exercised."""
        if broken:
            self.breaches.append((breach, excerpt))

    @property
    def passed(self) -> bool:
        return self.evidence > 0 and not self.breaches


Rule = Callable[[History, Tally], None]


def apply(rule: Rule, history: History) -> Tally:
    tally = Tally()
    rule(history, tally)
    return tally
