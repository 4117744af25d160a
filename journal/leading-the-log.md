# Who leads the log
