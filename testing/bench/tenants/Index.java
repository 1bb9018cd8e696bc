import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreeScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/**
 * A code index, which keeps the syntax trees of a folder of Java. It answers each line: `read N`
 * with the checksum of tree N, `write N` likewise after parsing the file anew, and `all` with all.
 */
public class Index {
    private static final JavaCompiler COMPILER = ToolProvider.getSystemJavaCompiler();
    private static final StandardJavaFileManager FILES = COMPILER.getStandardFileManager(null, null, null);

    private static List<Tree> parse(List<Path> paths) throws IOException {
        var sources = FILES.getJavaFileObjectsFromPaths(paths);
        var task = (JavacTask) COMPILER.getTask(null, FILES, problem -> {}, List.of("-proc:none"), null, sources);
        var trees = new ArrayList<Tree>();
        task.parse().forEach(trees::add);
        return trees;
    }

    private static long checksum(Tree root) {
        var scanner = new TreeScanner<Void, Void>() {
            long sum;

            @Override
            public Void scan(Tree tree, Void none) {
                if (tree instanceof IdentifierTree identifier) {
                    sum += identifier.getName().toString().hashCode();
                }
                sum = 31 * sum + (tree == null ? 0 : tree.getKind().ordinal());
                return super.scan(tree, none);
            }
        };
        scanner.scan(root, null);
        return scanner.sum;
    }

    public static void main(String[] arguments) throws IOException {
        var paths = Files.walk(Path.of(arguments[0])).filter(Files::isRegularFile).sorted().toList();
        var trees = parse(paths);
        for (var input = new Scanner(System.in); input.hasNext(); ) {
            var verb = input.next();
            if (verb.equals("all")) {
                trees.forEach(tree -> System.out.println(checksum(tree)));
                continue;
            }
            int number = input.nextInt();
            if (verb.equals("write")) {
                trees.set(number, parse(List.of(paths.get(number))).get(0));
            }
            System.out.println(checksum(trees.get(number)));
        }
    }
}
